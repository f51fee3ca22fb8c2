"""Two cache nodes were moved with `cache replace`; only their own cluster file was updated. The coordinator and the table
are then restored from copies, while the cache and the application keep running. The control leaves out the replacements.
"""
from harness import *

ROWS = {"k%d" % index: create_v1("k%d" % index, index) for index in range(40)}
SESSIONS = {"s%d" % index: create_v1("s%d" % index, index) for index in range(40)}
RESTORED_NODE_IDS = ["coordinator-1", "table-1"]


def write_cluster(cache_ports, path="cluster.yaml"):
    nodes = ", ".join('{id: cache-%d, address: "127.0.0.1:%d"}' % (index + 1, port) for index, port in enumerate(cache_ports))
    write_cluster_file(path, coordinator=1, table=1, cache="{options: {maxMebibytes: 32}, nodes: [%s]}" % nodes)


def compute_result():
    ports = [7401, 7402, 7403]
    write_cluster(ports)
    run_cli("cluster init", quiet=True)
    run_cli("cluster up", quiet=True)
    for index in () if IS_CONTROL else (1, 2):
        node_id = "cache-%d" % (index + 1)
        stop_nodes([node_id])
        ports[index] += 10
        write_cluster(ports, "moved.yaml")
        start_node(node_id, cluster_file="moved.yaml")
        wait_for_state(node_id, "ready")
        run_cli("cache replace %s 127.0.0.1:%d" % (node_id, ports[index]))
        wait_for_state(node_id, "ready")
    App("web", {"cart": [1, 1]}, bindings=["cart"]).close()
    stop_nodes(RESTORED_NODE_IDS)
    os.mkdir("backup")
    for node_id in RESTORED_NODE_IDS:
        copy_directory("data/" + node_id, "backup/" + node_id)
        start_node(node_id)
    application = App("web", {"cart": [1, 1]}, bindings=["cart"])
    application.write_values("put", "cart", ROWS)
    application.write_values("cacheSet", "cart", SESSIONS)

    stop_nodes(RESTORED_NODE_IDS)
    for node_id in RESTORED_NODE_IDS:
        copy_directory("backup/" + node_id, "data/" + node_id)
        start_node(node_id)
    time.sleep(15)
    differences = list_differences(SESSIONS, application.read_values("cacheGet", "cart", list(SESSIONS)))
    results = application.call("put", "cart", items=[[key, value] for key, value in ROWS.items()])
    log_line(differences[:1], results[0])
    log_line(read_pid_file("coordinator-1")[1])
    return "unread_entry_count=%d, failed_write_count=%d" % (len(differences), len(results) - results.count("ok"))


run_case("unread_entry_count=0, failed_write_count=0", compute_result)
