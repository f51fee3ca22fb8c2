-- Returns the number of values of an INSERT without a column list, or NULL if it has a list or is
-- not simple enough to count. rest follows the name and the alias of its target.
CREATE OR REPLACE FUNCTION phasegate.count_positional_values(rest text) RETURNS integer
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  start_pattern CONSTANT text := '(?i)^(values\s*[(]|[(]?\s*select\M)';
  -- None of these can be in a list that is counted. The asterisk also begins a comment.
  plain_character CONSTANT text := '[^][()''"\\$*]';
  list text;
  previous text;
BEGIN
  IF rest ~ start_pattern IS NOT TRUE THEN
    RETURN NULL;
  END IF;
  list := regexp_replace(left(rest, 4096), start_pattern, '') || CASE WHEN length(rest) <= 4096 THEN ';' ELSE '' END;
  list := replace(regexp_replace(list, '''[^''\\]*''|"\w+"|[$][0-9]+', ' x ', 'g'), '--', '\');
  WHILE list IS DISTINCT FROM previous LOOP
    previous := list;
    list := regexp_replace(list, format('[(]%1$s*[)]|[[]%1$s*[]]', plain_character), ' ', 'g');
  END LOOP;
  -- In a call stack, a quote and a line break end the statement.
  list := regexp_replace(list, '(?i)(?<!distinct )\m(from|where|union|order|limit|on conflict|returning)\M|[)]|"\n', ';');
  RETURN cardinality(string_to_array(' ' || substring(split_part(list, ';', 1) FROM '^' || plain_character || '*$'), ','))
    + CASE WHEN strpos(list, ';') > 0 THEN 0 END;
END $$ SET standard_conforming_strings = on;
