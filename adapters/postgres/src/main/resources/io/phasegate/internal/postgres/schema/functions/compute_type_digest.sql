-- Changes with each enum label and attribute that a value of the type can contain. NULL without any.
CREATE OR REPLACE FUNCTION phasegate.compute_type_digest(type_id oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  -- The lower IDs are those of built-in types.
  IF type_id < 16384 THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT md5(nullif(concat(
      (SELECT array_agg(enumlabel ORDER BY e.oid) FROM pg_enum e WHERE enumtypid = t.oid),
      (SELECT array_agg(concat_ws(' ', attnum, attname, phasegate.compute_type_digest(atttypid)) ORDER BY attnum)
        FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped),
      phasegate.compute_type_digest(typelem), phasegate.compute_type_digest(typbasetype),
      (SELECT phasegate.compute_type_digest(rngsubtype) FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid))), ''))
    FROM pg_type t WHERE t.oid = type_id);
END $$;
