-- Adds a transaction's messages, of which each array has one element. They go straight to their queues
-- if those exist in this database, and the result is then NULL. Otherwise they go to the outbox, with
-- consecutive sequences of one writer. Neither path waits for another commit.
CREATE OR REPLACE FUNCTION phasegate.add_messages(
  epoch bigint, cluster_id bigint, min_delay_millis bigint,
  versions integer[], payloads bytea[], residual_lists bytea[], residual_version_lists text[],
  formats text[], queues text[], delays_millis bigint[],
  OUT writer_id integer, OUT first_sequence bigint)
LANGUAGE plpgsql AS $$
DECLARE
  -- Producers.decodeId reads it as outboxId=128, which follows the IDs of the writers.
  direct_producer_id CONSTANT bigint := ~128;
  enqueue_time timestamptz := phasegate.lock_local_queue(epoch, cluster_id);
  sequences bigint[];
  former_value bigint;
  unused text;
BEGIN
  -- For one message, a loop costs a third less than a statement with unnest.
  FOR i IN 1..cardinality(formats) LOOP
    EXIT WHEN enqueue_time IS NULL;
    -- The relay creates a new queue. Here, its uncommitted row would block the other transactions.
    SELECT enqueue_time INTO enqueue_time FROM phasegate.partitions
    WHERE format = formats[i] AND queue = queues[i];
  END LOOP;
  IF enqueue_time IS NOT NULL THEN
    former_value := phasegate.find_last_value();
    FOR i IN 1..cardinality(formats) LOOP
      sequences[i] := nextval('phasegate.direct_message_sequence');
      INSERT INTO phasegate.messages (producer_id, producer_sequence, format, queue, ready_at, payload,
        phasegate_version, phasegate_residuals, phasegate_residual_versions)
      VALUES (direct_producer_id, sequences[i], formats[i], queues[i],
        enqueue_time + greatest(delays_millis[i], min_delay_millis) * interval '1 millisecond',
        payloads[i], versions[i], residual_lists[i], residual_version_lists[i]::integer[]);
    END LOOP;
    unused := phasegate.restore_last_value(former_value);
    IF min_delay_millis > 0 THEN
      -- For record_change.
      PERFORM set_config('phasegate.direct_sequences', sequences::text, true);
    END IF;
    RETURN;
  END IF;
  writer_id := phasegate.lock_outbox_writer();
  UPDATE phasegate.outbox_counter SET last_sequence = last_sequence + cardinality(formats)
  WHERE id = writer_id RETURNING last_sequence - cardinality(formats) + 1 INTO STRICT first_sequence;
  FOR i IN 1..cardinality(formats) LOOP
    INSERT INTO phasegate.outbox (writer_id, sequence, format, queue, delay_millis, payload,
      phasegate_version, phasegate_residuals, phasegate_residual_versions)
    VALUES (writer_id, first_sequence + i - 1, formats[i], queues[i], delays_millis[i], payloads[i],
      versions[i], residual_lists[i], residual_version_lists[i]::integer[]);
  END LOOP;
END $$;
