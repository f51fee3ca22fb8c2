"""Only the table is restored, from a copy with rows that a since corrected converter pair had converted.

The faulty pair uses 10 cents for a dollar in both directions, so its own rollback restores every
row. The restored shard pins that pair, but takes the coordinator's later fence, and the corrected
worker converts its rows back with 100. The control takes the copy before the change.
"""
from harness import *

ROWS = {"user%d" % index: create_v1("user%d" % index, 70, "fax") for index in range(20)}


def compute_result():
    start_cluster(coordinator=1, table=1)
    old = App("old", {"cart": [1, 1]})
    old.write_values("put", "cart", ROWS)
    old.close()
    if IS_CONTROL:
        copy_table()
    faulty = App("faulty", {"cart": [1, 2]}, backfill=True, centsPerDollar=10)
    run_cli("start cart", quiet=True)
    run_cli("wait cart --until migrated --timeout 90s", quiet=True)
    if not IS_CONTROL:
        copy_table()

    # The correction of converters.md.
    run_cli("rollback cart", quiet=True)
    run_cli("wait cart --until rolled-back --timeout 90s", quiet=True)
    faulty.close()
    corrected = App("corrected", {"cart": [1, 2]}, backfill=True)
    old = App("old", {"cart": [1, 1]})
    if list_differences(ROWS, old.read_values("get", "cart", list(ROWS))):
        raise SetupError("the rollback did not restore the rows")

    restore_table()
    wait_until(lambda: all("error" not in row for row in old.read_values("get", "cart", list(ROWS)).values()), 30)
    actual = old.read_values("get", "cart", list(ROWS))
    # A refusal to read or convert such a row is no wrong answer.
    differences = list_differences({key: row for key, row in ROWS.items() if "error" not in actual[key]}, actual)
    log_line(differences[:2])
    return "wrong_row_count=%d" % len(differences)


run_case("wrong_row_count=0", compute_result)
