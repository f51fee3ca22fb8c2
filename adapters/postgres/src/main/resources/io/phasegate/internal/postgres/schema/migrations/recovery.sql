-- What the coordinator's last heartbeat found. A restore or a copy takes these rows along, so they
-- then differ from the server, or from what the coordinator remembers.
CREATE TABLE phasegate.heartbeats (
  store text PRIMARY KEY,
  -- That of the fence, or 0.
  cluster_id bigint NOT NULL DEFAULT 0,
  heartbeat_count bigint NOT NULL DEFAULT 0,
  -- The next four columns are the fields of ServerRun.
  run_id text NOT NULL DEFAULT '',
  database_id text NOT NULL DEFAULT '',
  timeline text NOT NULL DEFAULT '',
  synchronous boolean NOT NULL DEFAULT false,
  -- A constant of Heartbeat.Suspension.
  suspension text NOT NULL DEFAULT 'NONE',
  recovery_id bigint NOT NULL DEFAULT 0,
  sequence_floor bigint NOT NULL DEFAULT 0,
  -- Above the delivery_count that any lost state had for a message below sequence_floor.
  delivery_count_floor integer NOT NULL DEFAULT 0
);
INSERT INTO phasegate.heartbeats (store) VALUES ('TABLE'), ('QUEUE');

-- The highest sequence of each partition that has had a delivery. A column of phasegate.partitions
-- would make deliveries wait for the enqueues that assign sequences.
CREATE TABLE phasegate.delivered_sequences (
  format text,
  queue text,
  max_sequence bigint NOT NULL,
  PRIMARY KEY (format, queue)
);
INSERT INTO phasegate.delivered_sequences SELECT format, queue, last_sequence FROM phasegate.partitions;
