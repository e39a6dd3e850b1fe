-- Applied changes depend on the first change_count changes of channel, and the office had not applied those.
-- Until it has, a collision or an orphan may be due to the order of arrival. Apply transactions only insert.
CREATE TABLE rowship.awaited_dependency (channel int NOT NULL, change_count bigint NOT NULL);
