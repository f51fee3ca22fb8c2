CREATE OR REPLACE FUNCTION phasegate.find_table(definition text) RETURNS regclass LANGUAGE sql STABLE AS $$
  SELECT to_regclass(format('%I.%I',
    definition::jsonb #>> '{mapping,schema}', definition::jsonb #>> '{mapping,table}'))
$$;
