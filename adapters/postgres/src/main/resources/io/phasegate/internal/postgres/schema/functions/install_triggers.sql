-- Creates or repairs the triggers of an enforced table. They fire in every
-- session_replication_role.
CREATE OR REPLACE FUNCTION phasegate.install_triggers(definition text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  mapping jsonb := definition::jsonb -> 'mapping';
  table_id regclass := phasegate.find_table(definition);
  recorder text := 'phasegate.record_'
    || left(encode(sha256(convert_to(mapping ->> 'format', 'UTF8')), 'hex'), 32) || '()';
  is_local text := '(current_setting(''session_replication_role'') <> ''replica''
    OR NOT phasegate.is_replication_worker())';
  is_plain_write text := '(current_setting(''phasegate.converting'', true) IS DISTINCT FROM ''on''
      OR pg_trigger_depth() > 0)
    AND NEW.phasegate_revision::text IS DISTINCT FROM current_setting(''phasegate.revision'', true)
    AND ' || is_local;
  trigger_name text;
  template text;
BEGIN
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE plpgsql AS %L',
    recorder,
    format(
      'DECLARE
        old_key text COLLATE "C" := %2$s;
        new_key text COLLATE "C" := %3$s;
      BEGIN
        PERFORM phasegate.record_change(%1$L, coalesce(new_key, old_key));
        IF old_key <> new_key THEN
          PERFORM phasegate.record_change(%1$L, old_key);
        END IF;
        RETURN NULL;
      END',
      mapping ->> 'format',
      phasegate.format_key_expression(mapping, 'OLD'),
      phasegate.format_key_expression(mapping, 'NEW')));
  FOR trigger_name, template IN VALUES
    ('phasegate_fence', 'CREATE TRIGGER %I BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
      FOR EACH STATEMENT WHEN (%3$s) EXECUTE FUNCTION phasegate.check_writer()'),
    ('phasegate_revision', 'CREATE TRIGGER %I BEFORE INSERT OR UPDATE ON %s
      FOR EACH ROW WHEN (%4$s) EXECUTE FUNCTION phasegate.assign_revision(%6$L)'),
    ('phasegate_write', 'CREATE CONSTRAINT TRIGGER %I AFTER INSERT OR UPDATE ON %s
      INITIALLY DEFERRED FOR EACH ROW WHEN (%4$s) EXECUTE FUNCTION %5$s'),
    ('phasegate_delete', 'CREATE CONSTRAINT TRIGGER %I AFTER DELETE ON %s
      INITIALLY DEFERRED FOR EACH ROW WHEN (%3$s) EXECUTE FUNCTION %5$s')
  LOOP
    EXECUTE format('DROP TRIGGER IF EXISTS %I ON %s', trigger_name, table_id);
    EXECUTE format(
      template, trigger_name, table_id, is_local, is_plain_write, recorder, mapping ->> 'format');
    EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', table_id, trigger_name);
  END LOOP;
  PERFORM phasegate.transfer_objects();
END $$;
