-- The settled messages that a recovered table first learned of. It may have lost their steps, so
-- their markers stay. The ranges of a source are disjoint, and exclude end_sequence.
CREATE TABLE phasegate.retained_ranges (LIKE phasegate.settled_ranges INCLUDING ALL);

-- The part of a source's first reading since the recovery to sequence_floor that has yet to arrive.
CREATE TABLE phasegate.retention_windows (
  source text PRIMARY KEY,
  sequence_floor bigint NOT NULL,
  start_sequence bigint NOT NULL,
  end_sequence bigint NOT NULL
);
