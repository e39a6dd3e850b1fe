-- See SegmentChecksum. It is null for a cleared segment, and for one from before the upgrade to format 3.
ALTER TABLE rowship.segment ADD checksum bigint;

-- The channels that LogRepair has yet to repair. parcel_id names a payload with a damaged chunk.
CREATE TABLE rowship.log_damage (lane int NOT NULL, parcel_id bigint);
