-- The rows that a transaction changed other than by a put of the library: by a cascade, a trigger
-- or plain SQL. They are removed once their cache entries are invalidated.
CREATE TABLE phasegate.changed_rows (
  -- One value of phasegate.revisions for each transaction.
  id bigint,
  row_index bigint,
  format text NOT NULL,
  key text NOT NULL,
  -- The inbox marker of the transaction, if it has one.
  marker_id text DEFAULT nullif(current_setting('phasegate.marker_id', true), ''),
  PRIMARY KEY (id, row_index)
);
CREATE INDEX ON phasegate.changed_rows (marker_id) WHERE marker_id IS NOT NULL;

-- What the row triggers need of the fence.
ALTER TABLE phasegate.formats
  ADD write_version integer,
  -- The columns that some live version lacks. Only a Java converter can keep them consistent.
  ADD converted_columns text[] NOT NULL DEFAULT '{}';
