"""A node is drained and stopped under release 0.4.0, and all remaining nodes are then upgraded.

upgrades.md says that a drain ends a node's hold on the finalization, but `upgrade finalize` still
names the removed node. The control never adds that node.
"""
from harness import *


def compute_result():
    section = "{shards: 2, options: {memoryMebibytes: 32}, nodes: %s%%s}" % format_nodes("table", 3)
    added_nodes = "" if IS_CONTROL else ", addedNodes: " + format_nodes("table", 1, first_index=4)
    write_cluster_file(coordinator=1, table=section % added_nodes)
    run_cli("cluster init", RELEASE_4_HOME, quiet=True)
    run_cli("cluster up", RELEASE_4_HOME, quiet=True)
    if not IS_CONTROL:
        run_cli("node add table-4 --wait", RELEASE_4_HOME, quiet=True)
        run_cli("node drain table-4 --wait", RELEASE_4_HOME)
        stop_nodes(["table-4"])
        write_cluster_file(coordinator=1, table=section % "")
    run_cli("cluster down", RELEASE_4_HOME, quiet=True)
    run_cli("cluster up", quiet=True)
    run_cli("node list")
    # The sessions of the stopped processes can outlast the start of their successors.
    for _ in range(3):
        exit_code = run_cli("upgrade finalize --timeout 60s", check=False).returncode
        if exit_code == 0:
            break
        time.sleep(5)
    return "exit_code=%d" % exit_code


run_case("exit_code=0", compute_result)
