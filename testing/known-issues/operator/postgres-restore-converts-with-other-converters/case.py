"""Like table-restore-converts-with-other-converters, for a physical backup of a PostgreSQL table."""
from harness import *

ROWS = {"user%d" % index: create_v1("user%d" % index, 70, "fax") for index in range(20)}


def copy_database(database, source_directory, target_directory):
    database.stop()
    shutil.rmtree(target_directory, ignore_errors=True)
    subprocess.run(["cp", "-a", source_directory, target_directory], check=True)
    database.start()


def compute_result():
    database = Postgres()
    start_cluster(coordinator=1, table='{type: postgres, options: {url: "jdbc:postgresql://127.0.0.1/shop?user=shop", acceptDataLoss: true}}')
    old = App("old", {"cart": [1, 1]})
    old.write_values("put", "cart", ROWS)
    old.close()
    if IS_CONTROL:
        copy_database(database, "postgres", "copy")
    faulty = App("faulty", {"cart": [1, 2]}, backfill=True, centsPerDollar=10)
    run_cli("start cart", quiet=True)
    run_cli("wait cart --until migrated --timeout 90s", quiet=True)
    if not IS_CONTROL:
        copy_database(database, "postgres", "copy")

    # The correction of converters.md.
    run_cli("rollback cart", quiet=True)
    run_cli("wait cart --until rolled-back --timeout 90s", quiet=True)
    faulty.close()
    corrected = App("corrected", {"cart": [1, 2]}, backfill=True)
    old = App("old", {"cart": [1, 1]})
    if list_differences(ROWS, old.read_values("get", "cart", list(ROWS))):
        raise SetupError("the rollback did not restore the rows")

    copy_database(database, "copy", "postgres")
    wait_until(lambda: all("error" not in row for row in old.read_values("get", "cart", list(ROWS)).values()), 30)
    actual = old.read_values("get", "cart", list(ROWS))
    # A refusal to read or convert such a row is no wrong answer.
    differences = list_differences({key: row for key, row in ROWS.items() if "error" not in actual[key]}, actual)
    log_line(differences[:2])
    return "wrong_row_count=%d" % len(differences)


run_case("wrong_row_count=0", compute_result)
