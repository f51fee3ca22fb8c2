"""A nightly job with the library of 0.4.0 has a DataSource, and declares no format or table.

The coordinator remembers no last build for it, so `upgrade finalize` succeeds between two runs,
and the job can never connect again. In the control, the job declares a format.
"""
from harness import *


def run_job():
    source_file = None if IS_CONTROL else LIBRARY_DIRECTORY + "/SqlApp.java"
    job = App("1", {}, RELEASE_4_HOME, check=False, source_file=source_file, service="nightly")
    job.close()
    return job.connect_result


def compute_result():
    Postgres().query("CREATE TABLE reports (id integer)")
    write_cluster_file(coordinator=1, table='{type: postgres, options: {url: "jdbc:postgresql://127.0.0.1/shop?user=shop"}}')
    run_cli("cluster init", RELEASE_4_HOME, quiet=True)
    run_cli("cluster up", RELEASE_4_HOME, quiet=True)
    if run_job() != "connected":
        raise SetupError("the job did not connect before the upgrade")
    run_cli("cluster down", RELEASE_4_HOME, quiet=True)
    run_cli("cluster up", quiet=True)
    wait_until(lambda: "coordinator" not in json.dumps(read_json("status")["upgrade"].get("blockers", [])),
               60, "the upgraded coordinator")
    exit_code = run_cli("upgrade finalize --timeout 60s", check=False).returncode
    return "finalize_exit_code=%d, next_run=%s" % (exit_code, run_job())


run_case("finalize_exit_code=3, next_run=connected", compute_result)
