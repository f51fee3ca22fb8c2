-- Fails if an INSERT without a column list, of the client's statement or of a function that it calls,
-- assigns its values to other columns than it would without hidden_names. The wrapper describes each
-- as TARGET:COUNT:SOURCE:LIST, with the number of its values or the table that has as many columns,
-- and the list that it has added. The names are hexadecimal. Only the first row of a statement is checked.
CREATE OR REPLACE FUNCTION phasegate.check_positional_inserts(table_id oid, writer_version integer, hidden_names text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  root_id oid := coalesce(pg_partition_root(table_id)::oid, table_id);
  call_stack text;
  statement_key text;
  insert_comment text;
  entries text[] := '{}';
  entry text;
  target_id regclass;
  value_count integer;
  added_list text;
  all_names text[];
  visible_names text[];
BEGIN
  IF pg_trigger_depth() > 1 THEN
    RETURN;
  END IF;
  GET DIAGNOSTICS call_stack = PG_CONTEXT;
  statement_key := concat_ws(':', extract(epoch FROM statement_timestamp()), root_id, writer_version,
    hashtextextended(call_stack, 0));
  IF current_setting('phasegate.checked_inserts', true) = statement_key THEN
    RETURN;
  END IF;
  statement_key := set_config('phasegate.checked_inserts', statement_key, true);
  insert_comment := split_part(current_query(), '*/', 2);
  IF starts_with(insert_comment, '/*phasegate-inserts ') THEN
    entries := (string_to_array(insert_comment, ' '))[2:];
  ELSIF current_setting('phasegate.versions', true) <> '' THEN
    -- The client may lack the wrapper.
    entries := ARRAY[phasegate.describe_positional_insert(table_id)];
  END IF;
  -- Of a LANGUAGE sql function, the call stack has only the name, so each of its statements counts.
  entries := entries || ARRAY(SELECT phasegate.describe_nested_insert(statement)
    FROM regexp_matches(call_stack, '"([^"[:cntrl:]]+)"', 'g') quoted
      JOIN pg_proc ON proname = quoted[1]::name JOIN pg_language l ON l.oid = prolang AND lanname = 'sql',
      regexp_split_to_table(regexp_replace(prosrc, $p$'[^']*'|--[^\n]*$p$, ' x ', 'g'), ';') statement);
  FOREACH entry IN ARRAY array_remove(entries || phasegate.describe_nested_insert(call_stack), NULL) LOOP
    target_id := to_regclass(convert_from(decode(split_part(entry, ':', 1), 'hex'), 'UTF8'));
    CONTINUE WHEN coalesce(pg_partition_root(target_id), target_id)::oid IS DISTINCT FROM root_id;
    value_count := nullif(split_part(entry, ':', 2), '');
    IF value_count IS NULL AND split_part(entry, ':', 3) <> '' THEN
      SELECT count(*) INTO value_count FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped
        AND attrelid = to_regclass(convert_from(decode(split_part(entry, ':', 3), 'hex'), 'UTF8'));
    END IF;
    SELECT array_agg(attname ORDER BY attnum),
        array_agg(attname ORDER BY attnum) FILTER (WHERE attname <> ALL(hidden_names))
      INTO all_names, visible_names FROM pg_attribute WHERE attrelid = target_id AND attnum > 0 AND NOT attisdropped;
    value_count := coalesce(value_count, cardinality(visible_names));
    added_list := nullif(convert_from(decode(split_part(entry, ':', 4), 'hex'), 'UTF8'), '');
    -- More values than the version has columns are meant for those of the table.
    IF coalesce(added_list, array_to_string(all_names[:value_count], ', ')) <> array_to_string(
        (CASE WHEN value_count <= cardinality(visible_names) THEN visible_names ELSE all_names END)[:value_count], ', ') THEN
      RAISE 'WRONG_VERSION: an INSERT with version=% into table=% needs a column list, because the table has the columns of several versions',
        writer_version, target_id USING ERRCODE = 'PG011',
        HINT = format('The columns of that version are %s.', array_to_string(visible_names, ', '));
    END IF;
  END LOOP;
END $$;
