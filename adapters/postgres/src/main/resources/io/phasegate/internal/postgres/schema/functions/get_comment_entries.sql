-- Returns the entries of the client statement's comment. Each read of a long statement copies it, so
-- a setting keeps them for its further rows.
CREATE OR REPLACE FUNCTION phasegate.get_comment_entries() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  prefix text := extract(epoch FROM statement_timestamp()) || ':';
  cached text := current_setting('phasegate.comment_entries', true);
BEGIN
  IF starts_with(cached, prefix) IS NOT TRUE THEN
    cached := set_config('phasegate.comment_entries',
      concat(prefix, split_part(split_part(left(current_query(), 65536), '/*phasegate', 2), '*/', 1)), true);
  END IF;
  RETURN substr(cached, length(prefix) + 1);
END $$;
