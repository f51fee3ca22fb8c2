-- In the marker whose step is empty: the lowest delivery_count of the message that may commit.
ALTER TABLE phasegate.markers ADD COLUMN min_delivery_count integer;

ALTER TABLE phasegate.messages
  DROP COLUMN step_fingerprints,
  -- The next three columns are the fields of QueuedMessage.
  ADD COLUMN step_shards integer[] NOT NULL DEFAULT '{}',
  ADD COLUMN recorded_delivery_count integer NOT NULL DEFAULT 0,
  ADD COLUMN unsettled_delivery_count integer NOT NULL DEFAULT 0,
  -- A ConsumerRequirement message, which is empty unless the message waits for a kind of consumer.
  ADD COLUMN requirement bytea NOT NULL DEFAULT '';

-- A requirement can exceed the size limit of an index entry, so the index has its digest.
DROP INDEX phasegate.messages_format_queue_ready_at_insertion_index_idx;
CREATE INDEX messages_ready ON phasegate.messages (format, queue, ready_at, insertion_index)
  WHERE ready_at IS NOT NULL AND requirement = '';
CREATE INDEX messages_waiting
  ON phasegate.messages (format, queue, sha256(requirement), ready_at, insertion_index)
  WHERE ready_at IS NOT NULL AND requirement <> '';

-- The messages that will never be delivered again. The ranges of a source do not touch, and
-- exclude end_sequence.
CREATE TABLE phasegate.settled_ranges (
  source text,
  start_sequence bigint NOT NULL,
  end_sequence bigint,
  PRIMARY KEY (source, end_sequence)
);
INSERT INTO phasegate.settled_ranges
SELECT source, lower(settled), upper(settled) FROM phasegate.watermarks, unnest(
  int8multirange(int8range(0, settled_below)) - coalesce(
    (SELECT range_agg(int8range(sequence, sequence + 1)) FROM unnest(unsettled_sequences) sequence),
    int8multirange())) settled;
DROP TABLE phasegate.watermarks;
