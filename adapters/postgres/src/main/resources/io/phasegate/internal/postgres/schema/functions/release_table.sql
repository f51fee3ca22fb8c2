-- For an operator: admits writers without the library, as before enforce. Their rows get the write
-- version, and a revision that a conditional write of the library notices.
CREATE OR REPLACE FUNCTION phasegate.release_table(table_id regclass) RETURNS void LANGUAGE plpgsql AS $$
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
