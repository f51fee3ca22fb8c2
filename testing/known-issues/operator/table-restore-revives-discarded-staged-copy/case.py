"""Only the table is restored, from a copy that has the staged conversions of a withdrawn canary.

The canary's converter is wrong for some rows, and was corrected before the switch, which discarded
its staged copy. The restore brings that copy back. After the switch nothing compares its builds, so
the contract swaps it in and deletes the correct originals. The control restores the same copy
before the switch.
"""
from harness import *

KEYS = ["%s-%d" % ("vip" if index % 100 == 0 else "user", index) for index in range(3000)]


def get_change():
    return read_json("status cart")["changes"][0]


def count_staged_rows():
    return int(get_change().get("backfill", {}).get("stagedRecordCount", 0))


def compute_result():
    start_cluster(coordinator=1, table=1)
    old = App("old", {"cart": [1, 1]})
    old.write_values("put", "cart", {key: create_v1(key, 7) for key in KEYS})
    canary = App("canary", {"cart": [1, 2]}, backfill=True, hasDefect=True)
    run_cli("start cart", quiet=True)
    wait_until(lambda: count_staged_rows() == len(KEYS), 60, "the canary's staged copy")

    copy_table()

    canary.close()
    corrected = App("corrected", {"cart": [1, 2]}, backfill=True)
    if IS_CONTROL:
        restore_table()
    time.sleep(8)
    old.close()
    run_cli("wait cart --until migrated --timeout 90s", quiet=True)
    if not IS_CONTROL:
        restore_table()
    log_line("before the contract:", corrected.read_values("get", "cart", ["vip-0"]))
    run_cli("contract cart", quiet=True)
    run_cli("wait cart --until stable --timeout 90s", quiet=True)
    differences = list_differences({key: {"owner": key, "cents": 700, "coupon": ""} for key in KEYS},
                                   corrected.read_values("get", "cart", KEYS))
    log_line("after the contract:", differences[:2])
    return "wrong_row_count=%d" % len(differences)


run_case("wrong_row_count=0", compute_result)
