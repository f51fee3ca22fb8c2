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

-- These functions got another parameter.
DROP FUNCTION IF EXISTS phasegate.check_serving(text, bigint);

DROP FUNCTION IF EXISTS phasegate.lock_epoch(regclass, bigint, bigint);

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

-- Tables whose rows may have changed without an invalidation

-- The stamp of each cached table when its entries were last known to be valid.
CREATE TABLE phasegate.table_stamps (format text PRIMARY KEY, stamp jsonb NOT NULL);

-- The sequences that recoveries have skipped. A later restore can bring their messages back, so they
-- are never reported as settled.
ALTER TABLE phasegate.partitions ADD lost_sequences int8multirange NOT NULL DEFAULT int8multirange();

-- The queue's clock

ALTER TABLE phasegate.heartbeats
  -- The queue's time at the latest heartbeat, and the sum of the server clock's steps back.
  ADD queue_time timestamptz NOT NULL DEFAULT '-infinity',
  ADD clock_offset interval NOT NULL DEFAULT '0';

-- The reservations of KeyReservations. They only delay commits, so losing one is harmless.

-- Keys share 1,024 rows, so a reservation that is never ended needs no removal.
CREATE UNLOGGED TABLE phasegate.key_reservations (
  slot bigint PRIMARY KEY,
  lock_id bigint NOT NULL,
  owner_id bigint NOT NULL,
  start_time timestamptz NOT NULL
);
