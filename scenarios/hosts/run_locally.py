#!/usr/bin/env python3
"""Runs a scenario for several machines on this one, with a network namespace and a CPU set for each.

It needs root, iproute2 and nftables. With too few cores, the CPU sets overlap.
"""

import argparse
import itertools
import os
import subprocess
import sys
from pathlib import Path

from list_hosts import format_host_list, read_machines
from run_host import LAUNCHER

# The namespaces, and every process in them, end with this script.
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def create_network(addresses):
    Path("/run/netns").mkdir(exist_ok=True)
    commands = ["mount -t tmpfs tmpfs /run/netns", "ip link add switch up type bridge"]
    for index, address in enumerate(addresses):
        commands += [
            f"ip netns add host{index}",
            f"ip link add port{index} up master switch type veth peer name eth0 netns host{index}",
            f"ip -n host{index} address add {address}/16 dev eth0",
            f"ip -n host{index} link set eth0 up",
            f"ip -n host{index} link set lo up",
        ]
    for command in commands:
        subprocess.run(command.split(), check=True)


def start_host(index, cores, scenario_file, directory):
    with open(directory / f"host-{index}.log", "w") as log_file:
        return subprocess.Popen(
            ["ip", "netns", "exec", f"host{index}", "taskset", "--cpu-list", ",".join(map(str, cores)),
             Path(__file__).with_name("run_host.py"), scenario_file, "--hosts", directory / "hosts.txt",
             "--index", str(index), "--tls-directory", directory / "tls", "--work-directory", directory / f"data-{index}",
             "--history", directory / f"history-{index}", "--result", directory / f"host-{index}.json.gz"],
            stdout=None if index == 0 else log_file, stderr=subprocess.STDOUT)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_file", type=Path)
    parser.add_argument("machines_file", type=Path)
    parser.add_argument("output_directory", type=Path, help="a new directory for the data, the logs and report.json")
    arguments = parser.parse_args()
    if os.getpid() != 1:
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv])

    directory = arguments.output_directory
    directory.mkdir(parents=True)
    machines = read_machines(arguments.machines_file)
    addresses = [f"10.88.{index // 250}.{index % 250 + 1}" for index in range(len(machines))]
    (directory / "hosts.txt").write_text(format_host_list(machines, addresses))
    subprocess.run([LAUNCHER, "scenario", "certificates", directory / "tls"], check=True)
    create_network(addresses)
    cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
    hosts = [start_host(index, itertools.islice(cores, machine.core_count), arguments.scenario_file, directory)
             for index, machine in enumerate(machines)]
    for host in hosts:
        host.wait()
    return subprocess.call([LAUNCHER, "scenario", "merge", arguments.scenario_file, *sorted(directory.glob("host-*.json.gz")),
                            "--hosts", directory / "hosts.txt", "--report", directory / "report.json"])


if __name__ == "__main__":
    sys.exit(main())
