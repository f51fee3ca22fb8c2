-- The queue is removed while it has no message and this equals last_sequence. So an enqueue
-- restores it without a write to this row.
ALTER TABLE phasegate.partitions ADD COLUMN removed_at_sequence bigint;
