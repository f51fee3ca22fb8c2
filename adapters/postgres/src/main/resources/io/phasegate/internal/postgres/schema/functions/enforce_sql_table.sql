-- Creates or repairs the triggers of a table. They fire in every session_replication_role.
CREATE OR REPLACE FUNCTION phasegate.enforce_sql_table(format_name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  table_id regclass := phasegate.find_sql_table(format_name);
  mapping jsonb := jsonb_build_object(
    'keyColumns', ARRAY(SELECT attname FROM phasegate.list_key_columns(table_id)));
  recorder text := 'phasegate.record_'
    || left(encode(sha256(convert_to(format_name, 'UTF8')), 'hex'), 32) || '()';
  is_application_write text := '(current_setting(''phasegate.converting'', true) IS DISTINCT FROM ''on''
      OR pg_trigger_depth() > 0)
    AND (current_setting(''session_replication_role'') <> ''replica''
      OR NOT phasegate.is_replication_worker())';
  partition_id regclass;
BEGIN
  -- A later partition inherits only row triggers, so the recorder also checks the writer.
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE plpgsql AS %L',
    recorder,
    format(
      'DECLARE
        old_key text COLLATE "C" := %2$s;
        new_key text COLLATE "C" := %3$s;
        unused text := phasegate.check_transaction(TG_TABLE_NAME);
      BEGIN
        unused := phasegate.record_change(%1$L, coalesce(new_key, old_key));
        IF old_key <> new_key THEN
          unused := phasegate.record_change(%1$L, old_key);
        END IF;
        RETURN NULL;
      END',
      format_name,
      coalesce(phasegate.format_key_expression(mapping, 'OLD'), quote_literal('none')),
      coalesce(phasegate.format_key_expression(mapping, 'NEW'), quote_literal('none'))));
  FOR partition_id IN SELECT table_id UNION ALL
    SELECT relid FROM pg_partition_tree(table_id) WHERE level > 0
  LOOP
    EXECUTE format('CREATE OR REPLACE TRIGGER phasegate_fence
      BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
      FOR EACH STATEMENT WHEN (%s) EXECUTE FUNCTION phasegate.check_writer()',
      partition_id, is_application_write);
    EXECUTE format('ALTER TABLE ONLY %s ENABLE ALWAYS TRIGGER phasegate_fence', partition_id);
  END LOOP;
  EXECUTE format('DROP TRIGGER IF EXISTS phasegate_write ON %s', table_id);
  EXECUTE format('CREATE CONSTRAINT TRIGGER phasegate_write AFTER INSERT OR UPDATE OR DELETE ON %s
    INITIALLY DEFERRED FOR EACH ROW WHEN (%s) EXECUTE FUNCTION %s',
    table_id, is_application_write, recorder);
  EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER phasegate_write', table_id);
  PERFORM phasegate.transfer_objects();
END $$;
