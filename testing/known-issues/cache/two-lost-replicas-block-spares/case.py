"""A cache group of five replicas, with two spares, loses two replicas. It keeps its majority, so the spares must replace both.
CONTROL=1 loses the second replica only after the first spare is ready."""
from collections import Counter
from fixture import *

KEY_COUNT, TIMEOUT_SECONDS = 200, 40


def count_ready_spares(cluster):
    return sum(host in ("cache-6", "cache-7") and cluster.fetch_page(host, "/ready") is not None for host in cluster.get_cache_members().values())


def check_repair():
    cluster = start_small_cluster(node_counts=dict(cache=5), added_counts=dict(cache=2), cache=dict(replicas=5), coordinator=dict(repairDelay="5s"))
    application = Application(cluster, 1, 1, rowCount=1)
    keys = [f"login{index}" for index in range(KEY_COUNT)]
    assert all(entry["outcome"] == "ok" for entry in run_operations(cluster, application, "cache_set", keys))
    cluster.kill_servers(["cache-1"])
    if IS_CONTROL:
        wait_until(lambda: count_ready_spares(cluster) == 1, 60, "first ready spare", 0.5)
    cluster.kill_servers(["cache-2"])
    try:
        wait_until(lambda: count_ready_spares(cluster) == 2, TIMEOUT_SECONDS, "two ready spares", 0.5)
    except TimeoutError:
        log_message(f"readiness={ {host: cluster.describe_readiness(host) for host in ('cache-6', 'cache-7')} }")
        log_message(cluster.run_command("status").stdout)
    ready_count, members = count_ready_spares(cluster), list(cluster.get_cache_members().values())
    # A third loss shows the cost of the missing repair.
    cluster.kill_servers(["cache-3"])
    time.sleep(12)
    outcomes = Counter(entry["outcome"] for entry in run_operations(cluster, application, "cache_get", keys[:48]))
    return ready_count == 2, (f"expected: 2 ready spares within timeout_seconds={TIMEOUT_SECONDS}; actual: ready_count={ready_count}, members={members};"
                              f" reads after the loss of a third replica: {dict(outcomes)}")


run_case(check_repair)
