-- Like describe_positional_insert, for the innermost INSERT of call_stack. That has the text of each
-- statement that PL/pgSQL runs, also of a computed one.
CREATE OR REPLACE FUNCTION phasegate.describe_nested_insert(call_stack text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  parts text[] := regexp_match(regexp_replace(left(call_stack, 16384), '''[^''\\]*''', 'x', 'g'),
    format('(?i)\minsert\s+into\s+(%1$s(?:\.%1$s)?)\s*(?:as\s+%1$s\s*)?(.*)', '(?:[[:alpha:]_][\w$]*\M|(?:"[^"]+")+)'));
BEGIN
  RETURN encode(convert_to(parts[1], 'UTF8'), 'hex') || ':' || phasegate.count_positional_values(parts[2]);
END $$ SET standard_conforming_strings = on;
