CREATE OR REPLACE FUNCTION phasegate.find_sql_table(format_name text) RETURNS regclass LANGUAGE sql STABLE AS $$
  SELECT to_regclass(format('%I.%I',
    coalesce(nullif(split_part(format_name, '.', -2), ''), 'public'), split_part(format_name, '.', -1)))
$$;
