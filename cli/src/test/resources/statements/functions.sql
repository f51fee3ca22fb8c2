-- Created after the change has begun, so that no check of the plan sees them.
CREATE FUNCTION stage_items() RETURNS void LANGUAGE plpgsql AS
  'BEGIN CREATE TEMP TABLE function_copy AS TABLE items; END';
CREATE FUNCTION insert_row(target text, row_text text) RETURNS void LANGUAGE plpgsql AS
  $$ BEGIN EXECUTE format('INSERT INTO %I VALUES %s', target, row_text); END $$;
CREATE FUNCTION format_item(item items) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN item.phone; END';
CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'TABLE items';
CREATE FUNCTION get_item(int) RETURNS items LANGUAGE sql AS 'SELECT * FROM items WHERE id = $1';
CREATE FUNCTION hash_item(int) RETURNS text LANGUAGE sql AS 'SELECT md5(i::text) FROM items i WHERE id = $1';
CREATE FUNCTION open_cursor(query text) RETURNS refcursor LANGUAGE plpgsql AS
  $$ DECLARE result refcursor := 'result'; BEGIN OPEN result FOR EXECUTE query; RETURN result; END $$;
CREATE FUNCTION fill_staged() RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO staged SELECT * FROM items; END';
CREATE FUNCTION import_staged() RETURNS void LANGUAGE plpgsql AS $$
DECLARE staged_row items%ROWTYPE;
BEGIN
  FOR staged_row IN SELECT * FROM staged LOOP
    UPDATE items SET phone = staged_row.phone, email = staged_row.email WHERE id = staged_row.id;
  END LOOP;
END $$;
CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS
  'BEGIN INSERT INTO audit VALUES (NEW.id, to_jsonb(NEW)); RETURN NULL; END';
CREATE FUNCTION fetch_email(source refcursor) RETURNS text LANGUAGE plpgsql AS
  'DECLARE item items; BEGIN FETCH source INTO item; RETURN item.email; END';
CREATE FUNCTION count_keys(anyelement) RETURNS bigint LANGUAGE plpgsql AS
  $$ BEGIN RETURN (SELECT count(*) FROM json_object_keys(to_json($1)) k WHERE k = 'phone'); END $$;
CREATE FUNCTION count_sql_keys(anyelement) RETURNS bigint LANGUAGE sql AS
  $$ SELECT count(*) FROM json_object_keys(to_json($1)) k WHERE k = 'phone' $$;
CREATE VIEW item_documents AS SELECT to_json(i)::text AS document FROM items i;
CREATE VIEW recent_documents AS SELECT document FROM item_documents;
