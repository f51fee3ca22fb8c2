-- Each row of outbox_counter is a writer: a producer of its own, whose sequences have no gaps. The
-- writers start 2^40 apart, so a sequence is also unique in the outbox.
INSERT INTO phasegate.outbox_counter
SELECT writer_id, last_sequence + (writer_id::bigint << 40)
FROM phasegate.outbox_counter, generate_series(1, 127) writer_id;
ALTER TABLE phasegate.outbox ADD writer_id integer NOT NULL DEFAULT 0;

-- The producer sequences of the messages that bypass the outbox. They may have gaps, because these
-- messages are never sent twice, and so need no deduplication.
CREATE SEQUENCE phasegate.direct_message_sequence;

DROP TABLE phasegate.staged_messages;
DROP FUNCTION IF EXISTS phasegate.store_staged_message, phasegate.allocate_outbox_sequences;
