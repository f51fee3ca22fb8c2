-- The sessions that run but cannot reach the coordinator. Each repeats its row twice a second, so
-- the table needs no durability.
CREATE UNLOGGED TABLE phasegate.announced_sessions (session_id bigint PRIMARY KEY, identity bytea NOT NULL);
