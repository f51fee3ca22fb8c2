-- The changes of SQL tables that have begun, and the latest contracted one of each table.
CREATE TABLE phasegate.column_changes (
  format text,
  version integer,
  start_epoch bigint NOT NULL,
  stage text NOT NULL,
  plan text NOT NULL,
  PRIMARY KEY (format, version)
);

-- The pages that a stage of a change has yet to visit.
CREATE TABLE phasegate.remaining_pages (
  start_epoch bigint,
  stage text,
  file_id oid,
  -- A logical copy of the database has its rows on other pages.
  copy_id text,
  page_count bigint NOT NULL,
  pages int8multirange NOT NULL,
  PRIMARY KEY (start_epoch, stage, file_id, copy_id)
);

-- Never has a visible row. Unlike advisory locks, its entries use no shared memory.
CREATE UNLOGGED TABLE phasegate.unique_value_locks (hash bigint PRIMARY KEY);
