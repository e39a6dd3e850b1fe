-- What one merge of a snapshot may write to a disk whose free space neither the agent nor the server can measure.
ALTER TABLE rowship.retention ADD unmeasured_disk_bytes bigint NOT NULL DEFAULT pg_size_bytes('64MB') CHECK (unmeasured_disk_bytes >= 0);
