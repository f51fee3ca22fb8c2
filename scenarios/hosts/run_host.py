#!/usr/bin/env python3
"""Runs `phasegate scenario host`, and causes the faults that its timeline waits for on this machine.

A partition cuts off zone c with nftables, which needs root. A lost machine kills its processes and
drops the packets of all other hosts. The rules are removed when this script ends.
"""

import argparse
import os
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

LAUNCHER = Path(__file__).resolve().parents[2] / "bin/phasegate"
PARTITIONED_ZONE = "c"
# The port on which every runner answers probes.
PROBE_PORT = 11999
# Every host must have begun the action, or the fault would keep it from passing the barrier before.
FAULT_DELAY_SECONDS = 3
# A lost machine drops packets for this long. Afterwards its closed ports refuse them.
LOSS_SECONDS = 120
TABLE = "inet phasegate_faults"


def drop_packets(addresses):
    address_set = "{" + ", ".join(map(socket.gethostbyname, addresses)) + "}"
    rules = f"""
        table {TABLE} {{
            chain input {{ type filter hook input priority 0; ip saddr {address_set} drop; }}
            chain output {{ type filter hook output priority 0; ip daddr {address_set} drop; }}
        }}"""
    subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)


def restore_packets():
    subprocess.run(["nft", "--file", "-"], input=f"table {TABLE}\ndelete table {TABLE}", text=True, check=True)


def is_reachable(address):
    try:
        socket.create_connection((address, PROBE_PORT), timeout=1).close()
        return True
    except OSError:
        return False


def wait_until(condition):
    while not condition():
        time.sleep(0.2)


def follow_partition(hosts):
    """Cuts this host off from the other zones while host 0 drops its packets. A plain TCP probe shows that."""
    operator_address = hosts[0][0]
    wait_until(lambda: not is_reachable(operator_address))
    drop_packets(address for address, zone in hosts[1:] if zone != PARTITIONED_ZONE)
    wait_until(lambda: is_reachable(operator_address))
    restore_packets()


def hosts_lost_instance(line, history_directory):
    if line.endswith(" more\n"):
        raise ValueError(f"waitForMachineLoss covers too many instances to list them: {line}")
    names = re.findall(r"\w+-\d+", line)
    return any(log_file.name.split(".")[0] in names for log_file in (history_directory / "logs").iterdir())


def list_process_tree(process_id):
    child_ids = [int(child_id) for children_file in Path(f"/proc/{process_id}/task").glob("*/children")
                 for child_id in children_file.read_text().split()]
    return [process_id, *(descendant_id for child_id in child_ids for descendant_id in list_process_tree(child_id))]


def lose_machine(runner, other_addresses):
    drop_packets(other_addresses)
    for process_id in list_process_tree(runner.pid):
        os.kill(process_id, signal.SIGKILL)
    time.sleep(LOSS_SECONDS)


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other arguments go to `phasegate scenario host`.")
    parser.add_argument("--hosts", required=True, type=Path)
    parser.add_argument("--index", required=True, type=int)
    parser.add_argument("--history", required=True, type=Path)
    arguments, _ = parser.parse_known_args()
    hosts = [line.split()[:2] for line in arguments.hosts.read_text("utf-8").splitlines()
             if line.strip() and not line.startswith("#")]
    own_address, own_zone = hosts[arguments.index]
    signal.signal(signal.SIGTERM, lambda *unused: sys.exit(1))
    restore_packets()
    runner = subprocess.Popen([LAUNCHER, "scenario", "host", *sys.argv[1:]], stdout=subprocess.PIPE, text=True)
    try:
        for line in runner.stdout:
            print(line, end="", flush=True)
            if "Partitioning" in line and arguments.index == 0:
                time.sleep(FAULT_DELAY_SECONDS)
                drop_packets(address for address, zone in hosts if zone == PARTITIONED_ZONE)
            elif "Partitioning" in line and own_zone == PARTITIONED_ZONE:
                threading.Thread(target=follow_partition, args=[hosts], daemon=True).start()
            elif "Healing" in line and arguments.index == 0:
                restore_packets()
            elif "Waiting for the loss" in line and hosts_lost_instance(line, arguments.history):
                time.sleep(FAULT_DELAY_SECONDS)
                lose_machine(runner, [address for address, _ in hosts if address != own_address])
                return 0
        return runner.wait()
    finally:
        runner.terminate()
        restore_packets()


if __name__ == "__main__":
    sys.exit(main())
