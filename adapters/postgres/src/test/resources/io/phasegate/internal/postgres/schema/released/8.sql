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

-- Differs in a copy of the database on the same server.
CREATE FUNCTION phasegate.get_copy_id() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT oid FROM pg_database WHERE datname = current_database())
    || '/' || 'phasegate.heartbeats'::regclass::oid;
END $$;

-- Also differs on another server, and after a restart.
CREATE FUNCTION phasegate.get_run_id() RETURNS text LANGUAGE sql STABLE AS $$
  SELECT extract(epoch FROM pg_postmaster_start_time())::text || '/' || phasegate.get_copy_id()
$$;

-- Fails unless the store belongs to the caller's cluster, and is known to hold all of its writes.
CREATE FUNCTION phasegate.check_serving(store_name text, caller_cluster_id bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  state record;
BEGIN
  SELECT cluster_id, heartbeat_count, run_id, suspension INTO STRICT state
  FROM phasegate.heartbeats WHERE store = store_name;
  IF state.cluster_id NOT IN (0, caller_cluster_id) AND caller_cluster_id <> 0 THEN
    RAISE 'the store belongs to clusterId=%, but the caller to clusterId=%',
      lpad(to_hex(state.cluster_id), 16, '0'), lpad(to_hex(caller_cluster_id), 16, '0')
      USING ERRCODE = 'PG008';
  ELSIF state.suspension <> 'NONE' THEN
    RAISE 'the database was restored, copied or promoted, and waits for the coordinator to resume it'
      USING ERRCODE = 'PG006';
  ELSIF state.heartbeat_count > 0 AND state.run_id <> phasegate.get_run_id() THEN
    RAISE 'the server has started, and waits for the coordinator to check that it lost no write'
      USING ERRCODE = 'PG007';
  END IF;
END $$;

-- For an operator: the coordinator then resumes the database, whatever it has lost.
CREATE FUNCTION phasegate.accept_data_loss() RETURNS void LANGUAGE sql AS $$
  UPDATE phasegate.heartbeats SET suspension = 'DATA_LOSS', heartbeat_count = heartbeat_count + 1,
    recovery_id = 1 + (random() * 2 ^ 52)::bigint
$$;

-- The second key of a lock has 32 bits, so it wraps around.
CREATE OR REPLACE FUNCTION phasegate.lock_epoch(fence regclass, epoch bigint, max_fence bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  locked boolean :=
    pg_try_advisory_xact_lock_shared(fence::oid::integer, (epoch & 2147483647)::integer);
  minimum_epoch bigint;
BEGIN
  IF fence = 'phasegate.table_fence'::regclass THEN
    PERFORM phasegate.check_serving('TABLE', 0);
    SELECT last_value INTO minimum_epoch FROM phasegate.table_fence;
  ELSE
    PERFORM phasegate.check_serving('QUEUE', 0);
    SELECT last_value INTO minimum_epoch FROM phasegate.queue_fence;
  END IF;
  IF NOT locked OR minimum_epoch > max_fence THEN
    RAISE 'STALE_EPOCH: epoch=% is below minimumEpoch=%', max_fence, minimum_epoch
      USING ERRCODE = 'PG001';
  END IF;
END $$;

CREATE FUNCTION phasegate.get_queue_sequence_floor() RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT sequence_floor FROM phasegate.heartbeats WHERE store = 'QUEUE'
$$;

-- A partition can have existed in the lost state.
ALTER TABLE phasegate.partitions ALTER last_sequence SET DEFAULT phasegate.get_queue_sequence_floor();

-- The highest sequence of each partition that has had a delivery. A column of phasegate.partitions
-- would make deliveries wait for the enqueues that assign sequences.
CREATE TABLE phasegate.delivered_sequences (
  format text,
  queue text,
  max_sequence bigint NOT NULL,
  PRIMARY KEY (format, queue)
);
INSERT INTO phasegate.delivered_sequences SELECT format, queue, last_sequence FROM phasegate.partitions;

CREATE FUNCTION phasegate.raise_sequence(sequence_id regclass, min_value bigint) RETURNS void
LANGUAGE sql AS $$
  SELECT setval(sequence_id, greatest(nextval(sequence_id), min_value))
$$;

-- Lifts each counter of a store above the values that it had in any lost state.
CREATE FUNCTION phasegate.raise_counters(store_name text, min_value bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  UPDATE phasegate.heartbeats SET sequence_floor = greatest(sequence_floor, min_value)
  WHERE store = store_name;
  IF store_name = 'TABLE' THEN
    PERFORM phasegate.raise_sequence('phasegate.revisions', min_value);
    UPDATE phasegate.outbox_counter SET last_sequence = greatest(last_sequence, min_value);
  ELSE
    PERFORM phasegate.raise_sequence(pg_get_serial_sequence('phasegate.producers', 'id'), min_value);
    PERFORM phasegate.raise_sequence(
      pg_get_serial_sequence('phasegate.messages', 'insertion_index'), min_value);
    UPDATE phasegate.partitions SET last_sequence = greatest(last_sequence, min_value);
  END IF;
END $$;

CREATE FUNCTION phasegate.refuse_column_drop(row_version integer, column_names text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'a row of version=% needs columns=%', row_version, column_names;
END $$;
