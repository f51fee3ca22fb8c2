-- Like format_canonical_value, and also for a value of type_id that contains others: jsonb, an array,
-- a range, a multirange or a composite. class_id is NULL for the default operator class.
CREATE OR REPLACE FUNCTION phasegate.format_canonical_key(expression text, type_id oid, class_id oid, collation_id oid)
RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  -- Matches a string, or the fraction of a number. The groups omit only its trailing zeros.
  json_token_pattern CONSTANT text := '("(?:[^"\\]|\\.)*")|(\.[0-9]*[1-9])0*|\.0+';
  -- unnest in a select list keeps a composite element in one column.
  elements_template CONSTANT text := 'ARRAY(SELECT (%2$s)::text FROM (SELECT unnest(%1$s) AS element) elements)';
  key_type record;
BEGIN
  SELECT typtype, typbasetype, typelem, typrelid, typcategory INTO key_type FROM pg_type WHERE oid = type_id;
  IF EXISTS (SELECT FROM pg_opclass WHERE oid = class_id AND NOT opcdefault) THEN
    RETURN phasegate.format_canonical_value(expression, class_id, collation_id);
  ELSIF key_type.typtype = 'd' THEN
    RETURN phasegate.format_canonical_key(expression, key_type.typbasetype, class_id, collation_id);
  ELSIF type_id = 'jsonb'::regtype THEN
    RETURN format('regexp_replace((%s)::text, %L, %L, ''g'')', expression, json_token_pattern, '\1\2');
  ELSIF key_type.typcategory = 'A' AND key_type.typelem <> 0 THEN
    RETURN format('ROW(%1$s IS NULL, array_dims(%1$s), ' || elements_template || ')', expression,
      phasegate.format_canonical_key('element', key_type.typelem, NULL, collation_id));
  ELSIF key_type.typtype = 'm' THEN
    RETURN (SELECT format('ROW(%1$s IS NULL, ' || elements_template || ')', expression,
        phasegate.format_canonical_key('element', rngtypid, NULL, 0))
      FROM pg_range WHERE rngmultitypid = type_id);
  ELSIF key_type.typtype = 'r' THEN
    RETURN (SELECT format('ROW(isempty(%1$s), lower_inc(%1$s), upper_inc(%1$s), %2$s, %3$s)', expression,
        phasegate.format_canonical_key(format('lower(%s)', expression), rngsubtype, rngsubopc, rngcollation),
        phasegate.format_canonical_key(format('upper(%s)', expression), rngsubtype, rngsubopc, rngcollation))
      FROM pg_range WHERE rngtypid = type_id);
  ELSIF key_type.typtype = 'c' THEN
    RETURN (SELECT format('ROW(%s IS DISTINCT FROM NULL%s)', expression, string_agg(', ' ||
        phasegate.format_canonical_key(format('(%s).%I', expression, attname), atttypid, NULL, attcollation), '' ORDER BY attnum))
      FROM pg_attribute WHERE attrelid = key_type.typrelid AND attnum > 0 AND NOT attisdropped);
  END IF;
  -- varchar has no operator class of its own, and an enum needs none.
  RETURN coalesce(phasegate.format_canonical_value(expression, coalesce(class_id,
    (SELECT c.oid FROM pg_opclass c JOIN pg_am a ON a.oid = opcmethod WHERE amname = 'btree' AND opcdefault
      AND opcintype = CASE type_id WHEN 'varchar'::regtype THEN 'text'::regtype ELSE type_id END)), collation_id), expression);
END $$ SET standard_conforming_strings = on;
