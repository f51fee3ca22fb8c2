-- The settings that a call of the library changes inside an application's transaction.
CREATE OR REPLACE FUNCTION phasegate.list_call_settings() RETURNS text[] LANGUAGE sql IMMUTABLE AS $$
  SELECT ARRAY['extra_float_digits', 'IntervalStyle', 'bytea_output', 'plan_cache_mode',
    'phasegate.epoch', 'phasegate.revision', 'phasegate.rows_locked']
$$;
