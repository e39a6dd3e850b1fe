DROP TABLE IF EXISTS rowship.migration_run;
