-- The seconds of rowship.read_directory_time() since 1970 that an agent has last seen. Another time means a restored file copy.
CREATE SEQUENCE rowship.directory_time MINVALUE -9223372036854775808;

-- The last incarnation that began with a restore.
CREATE SEQUENCE rowship.restored_origin;
