"""A spare that holds a replica restarts, and has yet to learn its ID, while another replica is paused for 6 s.
Calls must be retried for 15 s, and so succeed. The case prolongs that start by cutting the spare off from the other servers.
CONTROL=1 leaves the spare stopped, which is the worse fault."""
from collections import Counter
from fixture import *

KEYS, PAUSE_SECONDS = [f"login{index}" for index in range(20)], 6


def check_retries():
    cluster = start_small_cluster(added_counts=dict(cache=1), coordinator=dict(repairDelay="5s"))
    application = Application(cluster, 1, 1, rowCount=1)
    cluster.kill_servers(["cache-3"])
    wait_until(lambda: cluster.get_cache_members()["cache-3"] == "cache-4", 60, "replacement")
    cluster.wait_for_cache()
    assert all(entry["outcome"] == "ok" for entry in run_operations(cluster, application, "cache_set", KEYS))
    cluster.kill_servers(["cache-4"])
    if not IS_CONTROL:
        cluster.set_partition("spare", ["cache-4"], [name for name in cluster.servers if name != "cache-4"])
        cluster.start_servers(["cache-4"], waits_for_readiness=False)
        wait_until(lambda: cluster.describe_readiness("cache-4").startswith("503"), 60, "HTTP port")
        time.sleep(2)
    cluster.processes["cache-1"].send_signal(signal.SIGSTOP)
    threading.Timer(PAUSE_SECONDS, cluster.processes["cache-1"].send_signal, [signal.SIGCONT]).start()
    entries = sum(run_concurrently(lambda kind: run_operations(cluster, application, kind, KEYS), ["cache_get", "put"]), [])
    failures = Counter(f"{entry['kind']} {entry['outcome']} {entry['detail']} after {(entry['end'] - entry['start']) / 1e9:.0f} s"
                       for entry in entries if "detail" in entry)
    return not failures, f"expected: {len(entries)} calls succeed after the pause; actual: failures={dict(failures)}"


run_case(check_retries)
