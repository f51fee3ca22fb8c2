-- Parses the INSERT or COPY of the client's statement, if only one can reach the table. rest follows
-- the target's name and alias.
CREATE OR REPLACE FUNCTION phasegate.parse_insert(table_id oid, OUT target_id regclass, OUT rest text)
LANGUAGE plpgsql AS $$
DECLARE
  name_pattern CONSTANT text := '(?:[[:alpha:]_][\w$]*|(?:"[^"]+")+)';
  statement text := left(current_query(), 8192);
  heads text[] := ARRAY(SELECT parts[1]
    FROM regexp_matches(current_query(),
        format('\m((?:insert\s+into|merge\s+into|copy)\s+(%1$s(?:\.%1$s)?))', name_pattern), 'gi') parts
      JOIN pg_class c ON c.oid = to_regclass(parts[2])
    WHERE relkind = 'v' OR c.oid = table_id OR c.oid IN (SELECT relid FROM pg_partition_ancestors(table_id)));
  head text := heads[1];
BEGIN
  IF cardinality(heads) = 1 AND head !~* '^merge' AND strpos(statement, head) > 0 AND pg_trigger_depth() = 1 THEN
    target_id := to_regclass(regexp_replace(head, '(?i)^(insert\s+into|copy)\s+', ''));
    rest := regexp_replace(substr(statement, strpos(statement, head) + length(head)),
      format('(?i)^\s*(as\s+%s\s*)?', name_pattern), '');
  END IF;
END $$ SET standard_conforming_strings = on;
