-- Returns the query for the key of row $1, or NULL if the table has no key that a writer sees and a
-- BEFORE trigger can read. Without a primary key, a unique index on NOT NULL columns is the key.
-- If $2 is true, its second column says whether a DEFERRABLE key now belongs to several rows.
-- A setting keeps the result for the further rows of the statement.
CREATE OR REPLACE FUNCTION phasegate.find_key_query(table_id oid, hidden_names text[]) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  cached text := current_setting('phasegate.key_query', true);
  -- A transaction that has used this function before cluster version 2 has stored containers as text.
  marker text := CASE WHEN cached ~ '^[0-9]' THEN '' ELSE 'canonical:' END;
  prefix text := concat(marker, date_part('epoch', statement_timestamp()), ':', table_id, hidden_names);
BEGIN
  IF starts_with(cached, prefix) IS NOT TRUE THEN
    cached := set_config('phasegate.key_query', concat(prefix,
      (SELECT format('SELECT ROW(%s)::text, %s',
          string_agg(CASE marker WHEN '' THEN phasegate.format_canonical_value(format('($1).%I', attname), class_id, collation_id)
            ELSE phasegate.format_canonical_key(format('($1).%I', attname), atttypid, class_id, collation_id) END, ', ' ORDER BY attnum),
          CASE WHEN indimmediate THEN 'false' ELSE format('$2 AND (SELECT count(*) > 1 FROM %s WHERE %s)', table_id::regclass,
            string_agg(format('%1$I %2$s ($1).%1$I', attname,
              (SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) FROM pg_opclass c
                JOIN pg_amop ON amopfamily = opcfamily AND amoplefttype = opcintype AND amoprighttype = opcintype
                JOIN pg_operator o ON o.oid = amopopr WHERE c.oid = class_id AND amopstrategy = 3)), ' AND ')) END)
        FROM pg_index, unnest(indkey, indclass, indcollation) keys(column_number, class_id, collation_id), pg_attribute
        WHERE indrelid = table_id AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL
          AND class_id IS NOT NULL AND attrelid = indrelid AND attnum = column_number
        GROUP BY indexrelid, indisprimary, indimmediate
        HAVING bool_and(attnotnull AND attgenerated = '' AND attname <> ALL(hidden_names))
        ORDER BY indisprimary DESC, indexrelid LIMIT 1)), true);
  END IF;
  RETURN nullif(substr(cached, length(prefix) + 1), '');
END $$;
