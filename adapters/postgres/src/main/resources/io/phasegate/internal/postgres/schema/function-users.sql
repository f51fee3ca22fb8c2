-- The defaults and triggers that call functions. Each upgrade runs this after it has replaced the
-- functions, while phasegate.schema_version still has the former version.

DO $$
BEGIN
  -- From version 19 on, an upgrade runs beside the applications, with which these locks would deadlock.
  IF (SELECT version >= 19 FROM phasegate.schema_version) THEN
    RETURN;
  END IF;

  -- A partition can have existed in the lost state.
  ALTER TABLE phasegate.partitions ALTER last_sequence SET DEFAULT phasegate.get_queue_sequence_floor();
  ALTER TABLE phasegate.partitions
    ALTER lost_sequences SET DEFAULT int8multirange(int8range(1, phasegate.get_queue_sequence_floor() + 1));

  DROP TRIGGER IF EXISTS phasegate_remove ON phasegate.deleted_rows;
  CREATE CONSTRAINT TRIGGER phasegate_remove AFTER INSERT OR UPDATE ON phasegate.deleted_rows
    INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.column_values IS NOT NULL)
    EXECUTE FUNCTION phasegate.remove_deleted_row();
  ALTER TABLE phasegate.deleted_rows ENABLE ALWAYS TRIGGER phasegate_remove;

  DROP TRIGGER IF EXISTS phasegate_guard ON phasegate.commit_guards;
  CREATE CONSTRAINT TRIGGER phasegate_guard AFTER INSERT ON phasegate.commit_guards
    INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION phasegate.check_guarded_commit();
  ALTER TABLE phasegate.commit_guards ENABLE ALWAYS TRIGGER phasegate_guard;

  DROP TRIGGER IF EXISTS phasegate_publish ON phasegate.column_changes;
  CREATE TRIGGER phasegate_publish AFTER INSERT OR UPDATE OR DELETE ON phasegate.column_changes
    FOR EACH ROW EXECUTE FUNCTION phasegate.track_column_change();
  ALTER TABLE phasegate.column_changes ENABLE ALWAYS TRIGGER phasegate_publish;
  PERFORM phasegate.publish_column_changes();
  PERFORM phasegate.publish_identity();

  ALTER TABLE phasegate.schema_version DROP CONSTRAINT IF EXISTS column_leases_expired,
    ADD CONSTRAINT column_leases_expired CHECK (phasegate.await_column_leases());
END $$;

-- The tables that were enforced before schema version 3 have only the fence's trigger.
SELECT phasegate.install_triggers(definition) FROM phasegate.formats
WHERE (SELECT version < 3 FROM phasegate.schema_version) AND EXISTS (SELECT FROM pg_trigger
  WHERE tgrelid = phasegate.find_table(definition) AND tgname = 'phasegate_fence');

SELECT phasegate.transfer_schema();
