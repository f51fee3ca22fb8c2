"""The database has functions that no column change affects: one fills a row variable from `p.*` of a join, and one
returns JSON with listed columns. `apply` of a rename must accept them, and their results must stay.

CONTROL=1 has the table first in the join, and no asterisk in EXISTS.
"""
from fixture import CONTROL, check_result

JOIN = "products p JOIN shops s" if CONTROL else "shops s JOIN products p"
SCHEMA = f"""
CREATE TABLE shops (id int PRIMARY KEY); INSERT INTO shops VALUES (1);
CREATE TABLE products (id int PRIMARY KEY, shop_id int, title text, cents int); INSERT INTO products VALUES (1, 1, 'lamp', 10);
CREATE FUNCTION get_cents() RETURNS int LANGUAGE plpgsql AS $$ DECLARE product products%ROWTYPE; BEGIN
  SELECT p.* INTO product FROM {JOIN} ON p.shop_id = s.id LIMIT 1; RETURN product.cents; END $$;
CREATE FUNCTION list_shops() RETURNS json LANGUAGE sql AS $$ SELECT json_agg(t) FROM
  (SELECT s.id FROM shops s WHERE EXISTS (SELECT {1 if CONTROL else '*'} FROM products p WHERE p.shop_id = s.id)) t $$;
CREATE FUNCTION list_prices() RETURNS json LANGUAGE sql AS $$ SELECT json_agg({'t' if CONTROL else 'p'}) FROM
  (SELECT p.id, p.cents FROM products p) {'t' if CONTROL else 'p'} $$;
"""


def compute_result(cluster):
    cluster.start(SCHEMA, ["products"])
    cluster.apply_build(cluster.create_build("v1", products=[]))
    old = cluster.start_application("v1")
    cluster.apply_build(cluster.create_build("v2", products=[[("renameColumn", "title", "name")]]))
    return old.execute_sql("SELECT get_cents(), list_shops(), list_prices()")


check_result('10|[{"id":1}]|[{"id":1,"cents":10}]', compute_result, accepts_refusal=False)
