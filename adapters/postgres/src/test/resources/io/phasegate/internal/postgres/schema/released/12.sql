-- Checks in each transaction that the database is the caller's, and recognizes a former primary.

ALTER TABLE phasegate.heartbeats
  DROP synchronous,
  -- A field of ServerRun.
  ADD statistics_reset_time text NOT NULL DEFAULT '',
  -- The next four columns are the fields of Heartbeat.Succession.
  ADD checked_generation bigint NOT NULL DEFAULT 0,
  ADD replaced_heartbeat_count bigint NOT NULL DEFAULT 0,
  ADD former_server_may_run boolean NOT NULL DEFAULT false,
  ADD earlier_recovery_ids bigint[] NOT NULL DEFAULT '{}',
  -- Producers.assignMissingSequences has ended.
  ADD sequences_assigned boolean NOT NULL DEFAULT false;
UPDATE phasegate.heartbeats SET suspension = 'DATA_LOSS' WHERE suspension = 'FAILOVER';

-- Has no effect on access. A dump restores policies after all rows, indexes and triggers, so this
-- one shows that a restore has ended.
CREATE POLICY restore_complete ON phasegate.schema_version USING (true);

-- A restore with --clean drops that policy before it locks the schema's other tables. A transaction that
-- takes this lock first therefore waits for the restore, or the restore for it, but never both.
CREATE FUNCTION phasegate.wait_for_restore() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  LOCK TABLE phasegate.schema_version IN ACCESS SHARE MODE;
END $$;

CREATE FUNCTION phasegate.get_minimum_epoch(store_name text) RETURNS bigint LANGUAGE sql AS $$
  SELECT coalesce(pg_sequence_last_value(CASE store_name
    WHEN 'TABLE' THEN 'phasegate.table_fence'::regclass ELSE 'phasegate.queue_fence'::regclass END), 0)
$$;

-- Fails if the database is another cluster's, is empty, or lacks the generation of the caller's epoch.
-- A caller without a state passes 0 for both.
CREATE FUNCTION phasegate.check_identity(
  store_name text, stored_cluster_id bigint, caller_cluster_id bigint, epoch bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  minimum_epoch bigint := phasegate.get_minimum_epoch(store_name);
BEGIN
  IF stored_cluster_id NOT IN (0, caller_cluster_id) AND caller_cluster_id <> 0 THEN
    RAISE 'the store belongs to clusterId=%, but the caller to clusterId=%',
      lpad(to_hex(stored_cluster_id), 16, '0'), lpad(to_hex(caller_cluster_id), 16, '0')
      USING ERRCODE = 'PG008';
  -- The divisor is Generations.EPOCHS_PER_GENERATION.
  ELSIF minimum_epoch / 1000000 < epoch / 1000000 THEN
    RAISE 'minimumEpoch=% is of an older generation than epoch=%; the server may be an old primary',
      minimum_epoch, epoch USING ERRCODE = 'PG009';
  ELSIF stored_cluster_id = 0 AND caller_cluster_id <> 0 AND epoch > 0 THEN
    RAISE 'the database has no fence of clusterId=%; it may be empty',
      lpad(to_hex(caller_cluster_id), 16, '0') USING ERRCODE = 'PG009';
  END IF;
END $$;

-- Returns why check_identity refuses the table, or NULL. It leaves an open transaction usable.
CREATE FUNCTION phasegate.find_identity_mismatch(caller_cluster_id bigint, epoch bigint) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM phasegate.check_identity(store, cluster_id, caller_cluster_id, epoch)
  FROM phasegate.heartbeats WHERE store = 'TABLE';
  RETURN NULL;
EXCEPTION WHEN SQLSTATE 'PG008' OR SQLSTATE 'PG009' THEN
  RETURN SQLERRM;
END $$;

-- Fails unless the store passes check_identity, and is known to hold all of its writes.
DROP FUNCTION phasegate.check_serving(text, bigint);
CREATE FUNCTION phasegate.check_serving(store_name text, caller_cluster_id bigint, epoch bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  state record;
  unused text;
BEGIN
  SELECT cluster_id, heartbeat_count, run_id, suspension INTO STRICT state
  FROM phasegate.heartbeats WHERE store = store_name;
  -- A suspended store receives its generation later, and the caller must release its epoch for that.
  unused := phasegate.check_identity(store_name, state.cluster_id, caller_cluster_id,
    CASE state.suspension WHEN 'NONE' THEN epoch ELSE 0 END);
  IF state.suspension <> 'NONE' THEN
    RAISE 'the database was restored, copied or promoted, and waits for the coordinator to resume it'
      USING ERRCODE = CASE WHEN phasegate.get_minimum_epoch(store_name) / 1000000 < epoch / 1000000
        THEN 'PG023' ELSE 'PG006' END;
  ELSIF state.heartbeat_count > 0 AND state.run_id <> phasegate.get_run_id() THEN
    RAISE 'the server has started, and waits for the coordinator to check that it lost no write'
      USING ERRCODE = 'PG007';
  END IF;
END $$;

DROP FUNCTION phasegate.lock_epoch(regclass, bigint, bigint);
CREATE FUNCTION phasegate.lock_epoch(
  fence regclass, epoch bigint, max_fence bigint, cluster_id bigint DEFAULT 0)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  locked boolean :=
    pg_try_advisory_xact_lock_shared(fence::oid::integer, (epoch & 2147483647)::integer);
  unused text := phasegate.check_serving(
    CASE fence WHEN 'phasegate.table_fence'::regclass THEN 'TABLE' ELSE 'QUEUE' END, cluster_id, epoch);
  minimum_epoch bigint := coalesce(pg_sequence_last_value(fence), 0);
BEGIN
  IF NOT locked OR minimum_epoch > max_fence THEN
    RAISE 'STALE_EPOCH: epoch=% is below minimumEpoch=%', max_fence, minimum_epoch
      USING ERRCODE = 'PG001';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION phasegate.check_epoch(epoch bigint, cluster_id bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  minimum_epoch bigint := coalesce(pg_sequence_last_value('phasegate.table_fence'), 0);
  unused text;
BEGIN
  -- Unlike PERFORM, an assignment starts no executor.
  unused := phasegate.check_server();
  unused := phasegate.check_serving('TABLE', cluster_id, epoch);
  IF minimum_epoch > epoch THEN
    RAISE 'STALE_EPOCH: epoch=% is below minimumEpoch=%', epoch, minimum_epoch
      USING ERRCODE = 'PG001';
  END IF;
END $$;

-- The value of checked_generation is Heartbeat.Succession.ACCEPTED_GENERATION.
CREATE OR REPLACE FUNCTION phasegate.accept_data_loss() RETURNS void LANGUAGE sql AS $$
  UPDATE phasegate.heartbeats SET suspension = 'DATA_LOSS', heartbeat_count = heartbeat_count + 1,
    recovery_id = 1 + (random() * 2 ^ 52)::bigint, checked_generation = 9223372036854775807,
    former_server_may_run = true
$$;

-- When the coordinator or the standbys last confirmed that this server is the primary.
CREATE UNLOGGED TABLE phasegate.primary_leases (
  store text PRIMARY KEY,
  renewal_time timestamptz NOT NULL,
  -- The number of the store's rows in known_standbys.
  standby_count bigint NOT NULL DEFAULT 0,
  -- The position of each standby's connection at the coordinator's last poll, by process ID.
  standby_positions jsonb,
  -- A log record that was written at probe_time. A standby that has it was not yet promoted then.
  probe_lsn pg_lsn,
  probe_time timestamptz
);

-- The standbys that the coordinator has recently found. Several with one name are numbered from 1.
CREATE UNLOGGED TABLE phasegate.known_standbys (
  store text,
  standby_name text,
  standby_number bigint,
  standby_time timestamptz NOT NULL,
  PRIMARY KEY (store, standby_name, standby_number)
);

-- Not positive if the coordinator may have resumed a promoted standby.
-- RecoveryMonitor.FORMER_SERVER_TIMEOUT exceeds the interval.
CREATE FUNCTION phasegate.get_remaining_lease(renewal_time timestamptz) RETURNS interval
LANGUAGE sql AS $$
  SELECT CASE WHEN renewal_time > clock_timestamp() THEN interval '0'
    ELSE renewal_time + interval '3 seconds' - clock_timestamp() END
$$;

-- The connections of the physical standbys. Empty without pg_monitor. The name outlasts a reconnection.
CREATE FUNCTION phasegate.list_standbys(OUT sender_id integer, OUT standby_name text, OUT received_lsn pg_lsn)
RETURNS SETOF record LANGUAGE sql AS $$
  SELECT pid, concat(application_name, '@', client_addr), write_lsn FROM pg_stat_replication
  WHERE state = 'streaming' AND replay_lsn IS NOT NULL
    AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = pid AND slot_type = 'logical')
$$;

-- A standby that the coordinator has not found cannot replace a known one, which may have been promoted.
CREATE FUNCTION phasegate.has_reached_standbys(store_name text, min_lsn pg_lsn) RETURNS boolean
LANGUAGE sql AS $$
  SELECT NOT EXISTS (
    SELECT standby_name FROM phasegate.known_standbys WHERE store = store_name
    EXCEPT ALL SELECT standby_name FROM phasegate.list_standbys() WHERE received_lsn >= min_lsn)
$$;

-- For the coordinator. A standby's former connection can outlast its next, so only those count that have
-- advanced since the last poll. A partition need not cut off the standby and the coordinator at the same
-- moment, so a standby that has left counts for 10 more seconds.
CREATE FUNCTION phasegate.renew_lease(store_name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  earlier_positions jsonb;
  current_positions jsonb;
BEGIN
  INSERT INTO phasegate.primary_leases VALUES (store_name, now())
  ON CONFLICT (store) DO UPDATE SET renewal_time = now(), probe_lsn = NULL
  RETURNING standby_positions INTO earlier_positions;
  WITH standbys AS (SELECT * FROM phasegate.list_standbys()),
  recorded AS (
    INSERT INTO phasegate.known_standbys
    SELECT store_name, standby_name, row_number() OVER (PARTITION BY standby_name), now() FROM standbys
    WHERE received_lsn > (earlier_positions ->> sender_id::text)::pg_lsn
    ON CONFLICT (store, standby_name, standby_number) DO UPDATE SET standby_time = now())
  SELECT jsonb_object_agg(sender_id, received_lsn) INTO current_positions FROM standbys;
  DELETE FROM phasegate.known_standbys WHERE store = store_name AND standby_time < now() - interval '10 seconds';
  UPDATE phasegate.primary_leases SET standby_positions = current_positions,
    standby_count = (SELECT count(*) FROM phasegate.known_standbys WHERE store = store_name)
  WHERE store = store_name;
END $$;

-- Renews each expired lease whose probe has reached every standby, or else writes a probe, which the
-- commit sends. A caller repeats it until the lease is valid.
CREATE FUNCTION phasegate.probe_standbys() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  lease record;
BEGIN
  PERFORM set_config('synchronous_commit', 'local', true);
  FOR lease IN SELECT * FROM phasegate.primary_leases
    WHERE standby_count > 0 AND phasegate.get_remaining_lease(renewal_time) <= '0' FOR UPDATE SKIP LOCKED
  LOOP
    CONTINUE WHEN lease.probe_lsn IS NOT NULL
      AND NOT phasegate.has_reached_standbys(lease.store, lease.probe_lsn);
    IF lease.probe_lsn IS NOT NULL AND phasegate.get_remaining_lease(lease.probe_time) > '0' THEN
      UPDATE phasegate.primary_leases SET renewal_time = probe_time, probe_lsn = NULL
      WHERE store = lease.store;
    ELSE
      UPDATE phasegate.primary_leases
      SET probe_time = now(), probe_lsn = pg_logical_emit_message(true, 'phasegate', '')
      WHERE store = lease.store;
    END IF;
  END LOOP;
END $$;

-- Returns for how many milliseconds an application's own SQL may use the server without asking again.
CREATE FUNCTION phasegate.get_lease_millis() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  start_time timestamptz;
BEGIN
  -- A standby cannot read an unlogged table.
  IF NOT pg_is_in_recovery() THEN
    SELECT renewal_time INTO start_time FROM phasegate.primary_leases
    WHERE store = 'TABLE' AND standby_count > 0;
  END IF;
  RETURN floor(1000 * extract(epoch FROM phasegate.get_remaining_lease(coalesce(start_time, now()))));
END $$;

-- Refuses a transaction under an expired lease. If the role cannot see the standbys, the commit
-- instead waits for a synchronous one even if it only reads, and so never ends on a former primary.
CREATE FUNCTION phasegate.confirm_primary(store_name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  required_count bigint;
BEGIN
  SELECT standby_count INTO required_count FROM phasegate.primary_leases
  WHERE store = store_name AND phasegate.get_remaining_lease(renewal_time) <= '0';
  IF NOT FOUND OR required_count = 0 AND current_setting('synchronous_standby_names') = '' THEN
    RETURN;
  ELSIF required_count > 0 THEN
    RAISE 'neither the coordinator nor all of standbyCount=% confirm that the server is the primary',
      required_count USING ERRCODE = 'PG022';
  ELSIF current_setting('transaction_read_only')::boolean THEN
    RAISE 'neither the coordinator nor a standby confirms that the server is the primary'
      USING ERRCODE = 'PG004';
  END IF;
  PERFORM pg_logical_emit_message(true, 'phasegate', '');
END $$;

-- Tables whose rows may have changed without an invalidation

-- The stamp of each cached table when its entries were last known to be valid.
CREATE TABLE phasegate.table_stamps (format text PRIMARY KEY, stamp jsonb NOT NULL);

-- Changes with each enum label and attribute that a value of the type can contain. NULL without any.
CREATE FUNCTION phasegate.compute_type_digest(type_id oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  -- The lower IDs are those of built-in types.
  IF type_id < 16384 THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT md5(nullif(concat(
      (SELECT array_agg(enumlabel ORDER BY e.oid) FROM pg_enum e WHERE enumtypid = t.oid),
      (SELECT array_agg(concat_ws(' ', attnum, attname, phasegate.compute_type_digest(atttypid)) ORDER BY attnum)
        FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped),
      phasegate.compute_type_digest(typelem), phasegate.compute_type_digest(typbasetype),
      (SELECT phasegate.compute_type_digest(rngsubtype) FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid))), ''))
    FROM pg_type t WHERE t.oid = type_id);
END $$;

-- Has a value for each column name, and one under the empty name that changes when the table is replaced
-- or rewritten, and with its primary key and its triggers.
CREATE FUNCTION phasegate.compute_table_stamp(format_name text) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
  table_id regclass := coalesce(
    (SELECT phasegate.find_table(definition) FROM phasegate.formats WHERE format = format_name),
    phasegate.find_sql_table(format_name));
BEGIN
  RETURN jsonb_build_object('', concat_ws(' ', table_id::oid, pg_relation_filenode(table_id),
      (SELECT conkey FROM pg_constraint WHERE conrelid = table_id AND contype = 'p'),
      (SELECT string_agg(oid || '/' || xmin, ' ' ORDER BY oid) FROM pg_trigger
        WHERE tgrelid = table_id AND tgname IN ('phasegate_fence', 'phasegate_write', 'phasegate_delete'))))
    || (SELECT coalesce(jsonb_object_agg(attname, concat_ws(' ', attnum,
        phasegate.compute_type_digest(atttypid))), '{}')
      FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped);
END $$;

-- A column that only one of the stamps has changes no value that a query could read in both.
CREATE FUNCTION phasegate.are_stamps_compatible(first jsonb, second jsonb) RETURNS boolean
LANGUAGE sql IMMUTABLE AS $$
  SELECT first || second = second || first
$$;

-- Returns whether each write of a SQL table records its rows under this format and the primary key.
CREATE FUNCTION phasegate.is_recorded(format_name text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  table_id regclass := phasegate.find_sql_table(format_name);
  key_expression text := phasegate.format_key_expression(jsonb_build_object(
    'keyColumns', ARRAY(SELECT attname FROM phasegate.list_key_columns(table_id))), 'OLD');
BEGIN
  RETURN (SELECT count(*) = 2 FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
    WHERE tgrelid = table_id AND tgenabled = 'A' AND (tgname = 'phasegate_fence'
      OR tgname = 'phasegate_write' AND strpos(prosrc, ':= ' || key_expression || ';') > 0
        AND proname = 'record_' || left(encode(sha256(convert_to(format_name, 'UTF8')), 'hex'), 32)));
END $$;

-- The sequences that recoveries have skipped. A later restore can bring their messages back, so they
-- are never reported as settled.
ALTER TABLE phasegate.partitions ADD lost_sequences int8multirange NOT NULL DEFAULT int8multirange();
ALTER TABLE phasegate.partitions
  ALTER lost_sequences SET DEFAULT int8multirange(int8range(1, phasegate.get_queue_sequence_floor() + 1));

-- The queue's clock

ALTER TABLE phasegate.heartbeats
  -- The queue's time at the latest heartbeat, and the sum of the server clock's steps back.
  ADD queue_time timestamptz NOT NULL DEFAULT '-infinity',
  ADD clock_offset interval NOT NULL DEFAULT '0';

-- Unlike now(), it continues when the server's clock is set back.
CREATE FUNCTION phasegate.get_queue_time() RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT greatest(now() + clock_offset, queue_time) FROM phasegate.heartbeats
    WHERE store = 'QUEUE');
END $$;

CREATE FUNCTION phasegate.advance_queue_time() RETURNS void LANGUAGE sql AS $$
  UPDATE phasegate.heartbeats SET queue_time = greatest(now() + clock_offset, queue_time),
    -- In seconds, because the length of a day depends on the session's time zone.
    clock_offset = make_interval(secs =>
      extract(epoch FROM greatest(now() + clock_offset, queue_time) - now()))
  WHERE store = 'QUEUE'
$$;

-- Returns the sequence before the allocated ones, and locks the counter until the commit. The commit
-- follows in the same request, so a holder that waits for its client is stalled, and is terminated.
CREATE FUNCTION phasegate.allocate_outbox_sequences(message_count integer) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  lock_timeout text := current_setting('lock_timeout');
  deadline timestamptz := clock_timestamp() + nullif(lock_timeout::interval, '0');
  previous_sequence bigint;
  unused text;
BEGIN
  LOOP
    BEGIN
      unused := set_config('lock_timeout', '1500ms', true);
      UPDATE phasegate.outbox_counter SET last_sequence = last_sequence + message_count WHERE id = 0
      RETURNING last_sequence - message_count INTO STRICT previous_sequence;
      unused := set_config('lock_timeout', lock_timeout, true);
      RETURN previous_sequence;
    EXCEPTION WHEN lock_not_available THEN
      PERFORM pg_stat_clear_snapshot();
      PERFORM pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE datname = current_database() AND usename = session_user AND wait_event_type = 'Client'
        AND state_change < clock_timestamp() - interval '1 second'
        AND pid IN (SELECT pid FROM pg_locks
          WHERE relation = 'phasegate.outbox_counter'::regclass AND mode = 'RowExclusiveLock');
      IF clock_timestamp() >= deadline THEN
        RAISE;
      END IF;
    END;
  END LOOP;
END $$;

-- For an operator: admits writers without the library, as before enforce. Their rows get the write
-- version, and a revision that a conditional write of the library notices.
CREATE FUNCTION phasegate.release_table(table_id regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  version integer := (SELECT coalesce(write_version, (definition::jsonb #>> '{mapping,baselineVersion}')::integer)
    FROM phasegate.formats WHERE phasegate.find_table(definition) = table_id);
  found_trigger record;
BEGIN
  FOR found_trigger IN SELECT tgname, tgrelid::regclass AS relation FROM pg_trigger
    WHERE (tgrelid = table_id OR tgrelid IN (SELECT relid FROM pg_partition_tree(table_id))) AND tgparentid = 0
      AND tgname IN ('phasegate_fence', 'phasegate_revision', 'phasegate_write', 'phasegate_delete', 'phasegate_baseline')
  LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', found_trigger.tgname, found_trigger.relation);
  END LOOP;
  IF version IS NOT NULL THEN
    EXECUTE format('ALTER TABLE %s ALTER phasegate_version SET DEFAULT %s', table_id, version);
    EXECUTE format('CREATE TRIGGER phasegate_baseline BEFORE INSERT OR UPDATE ON %s
      FOR EACH ROW EXECUTE FUNCTION phasegate.track_baseline_write(%s)', table_id, version);
  END IF;
END $$;

CREATE OR REPLACE FUNCTION phasegate.check_server() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  commit_mode text := current_setting('synchronous_commit');
BEGIN
  IF pg_is_in_recovery() THEN
    RAISE 'the server is a standby, whose reads can be stale' USING ERRCODE = 'PG004';
  ELSIF current_setting('fsync') = 'off' THEN
    RAISE 'fsync=off can lose acknowledged writes';
  ELSIF commit_mode = 'off'
      OR commit_mode = 'local' AND current_setting('synchronous_standby_names') <> '' THEN
    RAISE 'synchronous_commit=% can lose acknowledged writes', commit_mode;
  ELSIF commit_mode = 'remote_write' THEN
    PERFORM set_config('synchronous_commit', 'on', true);
  END IF;
  -- Only a warning reports a commit that no synchronous standby has confirmed.
  IF current_setting('client_min_messages') = 'error' THEN
    PERFORM set_config('client_min_messages', 'warning', true);
  END IF;
  -- NULL before PostgreSQL 17.
  IF current_setting('transaction_timeout', true) <> '0' THEN
    PERFORM set_config('transaction_timeout', '0', true);
  END IF;
END $$;

-- The reservations of KeyReservations. They only delay commits, so losing one is harmless.

-- Keys share 1,024 rows, so a reservation that is never ended needs no removal.
CREATE UNLOGGED TABLE phasegate.key_reservations (
  slot bigint PRIMARY KEY,
  lock_id bigint NOT NULL,
  owner_id bigint NOT NULL,
  start_time timestamptz NOT NULL
);

-- Also false once the server's clock has been set back.
CREATE FUNCTION phasegate.is_reservation_valid(start_time timestamptz) RETURNS boolean LANGUAGE sql AS $$
  SELECT clock_timestamp() BETWEEN start_time AND start_time + interval '250 milliseconds'
$$;

-- Returns false if another owner has a valid reservation in the key's slot.
CREATE FUNCTION phasegate.reserve_key(key_lock_id bigint, caller_id bigint) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  -- The insertion would wait for that owner's commit.
  IF EXISTS (SELECT FROM phasegate.key_reservations WHERE slot = key_lock_id & 1023
      AND owner_id <> caller_id AND phasegate.is_reservation_valid(start_time)) THEN
    RETURN false;
  END IF;
  INSERT INTO phasegate.key_reservations AS stored
  VALUES (key_lock_id & 1023, key_lock_id, caller_id, clock_timestamp())
  ON CONFLICT (slot) DO UPDATE SET lock_id = key_lock_id, owner_id = caller_id, start_time = clock_timestamp()
  WHERE stored.owner_id = caller_id OR NOT phasegate.is_reservation_valid(stored.start_time);
  RETURN FOUND;
END $$;

-- Ends the caller's reservations of conditional_lock_ids with its commit, and waits for the end of the other
-- reservations of lock_ids. It does not wait for a later one, so a commit is delayed by at most 250 ms.
CREATE FUNCTION phasegate.pass_reservations(lock_ids bigint[], conditional_lock_ids bigint[], caller_id bigint)
RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  reservation phasegate.key_reservations;
BEGIN
  FOR reservation IN SELECT stored.* FROM unnest(lock_ids) id JOIN phasegate.key_reservations stored
    ON slot = id & 1023 AND lock_id = id WHERE phasegate.is_reservation_valid(start_time) ORDER BY slot
  LOOP
    IF reservation.owner_id = caller_id AND reservation.lock_id = ANY (conditional_lock_ids) THEN
      UPDATE phasegate.key_reservations SET start_time = '-infinity'
      WHERE slot = reservation.slot AND start_time = reservation.start_time;
    ELSE
      WHILE phasegate.is_reservation_valid(reservation.start_time) AND EXISTS (SELECT FROM phasegate.key_reservations
        WHERE slot = reservation.slot AND start_time = reservation.start_time)
      LOOP
        PERFORM pg_sleep(0.001);
      END LOOP;
    END IF;
  END LOOP;
END $$;
