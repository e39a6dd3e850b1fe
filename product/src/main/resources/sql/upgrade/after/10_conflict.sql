DROP VIEW rowship.format1_conflict_detail;
