-- The CRC-32C of bytes. It is null for a chunk from before the upgrade to format 3.
ALTER TABLE rowship.part ADD checksum int;
