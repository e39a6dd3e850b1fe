-- The AgentLocation of the agent's last start. Null until the first one, and after "office recover".
ALTER TABLE rowship.copy_priority ADD location jsonb;
