"""During a rename of another column, both builds select a field of a row that has passed through array_agg, lag, a
scalar subquery or COALESCE. The database has no function, view or other value of the row type.

CONTROL=1 passes the column in place of the row.
"""
from fixture import CONTROL, check_result

ROW, FIELD = ("p.cents", "") if CONTROL else ("p", ".cents")
QUERIES = [
    f"SELECT shop_id, (array_agg({ROW} ORDER BY cents))[1]{FIELD} FROM products p GROUP BY shop_id ORDER BY shop_id",
    f"SELECT id, (previous){FIELD} FROM (SELECT id, lag({ROW}) OVER (ORDER BY id) previous FROM products p) x ORDER BY id",
    f"SELECT (SELECT {ROW} FROM products p ORDER BY cents LIMIT 1){FIELD}",
    f"SELECT (coalesce({ROW}, {ROW.replace('p', 'q')})){FIELD} FROM products p FULL JOIN products q ON p.id = q.id + 1 ORDER BY 1"]


def compute_result(cluster):
    cluster.start("CREATE TABLE products (id int PRIMARY KEY, shop_id int, title text, cents int);"
                  "INSERT INTO products VALUES (1, 1, 'lamp', 10), (2, 1, 'desk', 20), (3, 2, 'vase', 30)", ["products"])
    cluster.apply_build(cluster.create_build("v1", products=[]))
    old = cluster.start_application("v1")
    expected_results = [old.execute_sql(query) for query in QUERIES]
    cluster.apply_build(cluster.create_build("v2", products=[[("renameColumn", "title", "name")]]))
    new = cluster.start_application("v2")
    failure_count = sum(application.try_sql(query) != expected
                        for application in (old, new) for query, expected in zip(QUERIES, expected_results))
    return f"failure_count={failure_count}"


check_result("failure_count=0", compute_result, accepts_refusal=False)
