-- Returns an expression that has one text for all values of `expression` that an index column with
-- this operator class and collation treats as equal. Only strings are hashed: the hashes of other
-- types collide for ordinary values, such as those of numeric 1 and -1.
CREATE OR REPLACE FUNCTION phasegate.format_canonical_value(expression text, class_id oid, collation_id oid) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT format(CASE
      WHEN typcategory = 'S' AND (typnamespace <> 'pg_catalog'::regnamespace OR NOT collisdeterministic)
          AND EXISTS (SELECT FROM pg_amproc JOIN pg_opfamily f ON f.oid = amprocfamily JOIN pg_am a ON a.oid = opfmethod
            WHERE amname = 'hash' AND amproclefttype = opcintype AND amprocnum = 2)
        THEN 'hash_record_extended(ROW(%s%s), 0)'
      WHEN opcintype = 'numeric'::regtype THEN 'trim_scale(%s)'
      WHEN opcintype IN ('real'::regtype, 'double precision'::regtype) THEN 'float8send(%s + 0::float8)'
      WHEN opcintype = 'interval'::regtype THEN 'interval_send(justify_interval(%s))'
      WHEN opcintype = 'timestamptz'::regtype THEN 'timestamptz_send(%s)'
      WHEN opcintype = 'bpchar'::regtype THEN '%s::text'
      ELSE '%s' END, expression, ' COLLATE ' || k.oid::regcollation)
    FROM pg_opclass c JOIN pg_type t ON t.oid = opcintype LEFT JOIN pg_collation k ON k.oid = collation_id
    WHERE c.oid = class_id);
END $$;
