-- Returns the expression of the key of the row variable row_name, as KeyColumns defines it.
CREATE OR REPLACE FUNCTION phasegate.format_key_expression(mapping jsonb, row_name text) RETURNS text
LANGUAGE sql AS $$
  SELECT string_agg(
    format(
      CASE jsonb_array_length(mapping -> 'keyColumns') WHEN 1 THEN '%s.%I::text'
        ELSE 'replace(replace(%s.%I::text, ''%%'', ''%%25''), '':'', ''%%3A'')' END,
      row_name, name),
    ' || '':'' || ' ORDER BY ordinality)
  FROM jsonb_array_elements_text(mapping -> 'keyColumns') WITH ORDINALITY columns(name)
$$;
