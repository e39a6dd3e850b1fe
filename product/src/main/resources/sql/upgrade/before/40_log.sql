ALTER TABLE rowship.retention ADD recent_log_age interval NOT NULL DEFAULT '7 days' CHECK (recent_log_age >= '0');
