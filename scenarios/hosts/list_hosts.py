#!/usr/bin/env python3
"""Prints the host list for a .machines file."""

import argparse
from dataclasses import dataclass
from pathlib import Path

ZONES = "abc"


@dataclass
class Machine:
    zone: str
    core_count: int
    groups: list


def read_machines(machines_file):
    machines = []
    for line in Path(machines_file).read_text("utf-8").splitlines():
        if line.strip() and not line.startswith("#"):
            machine_count, core_count, *groups = line.split()
            for _ in range(int(machine_count)):
                # Host 0 is in the first zone, like the coordinator's preferred leader.
                machines.append(Machine(ZONES[max(0, len(machines) - 1) % len(ZONES)], int(core_count), groups))
    return machines


def format_host_list(machines, addresses):
    return "".join(" ".join([address, machine.zone, *machine.groups]) + "\n" for machine, address in zip(machines, addresses))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machines_file")
    parser.add_argument("addresses", nargs="+", help="one for each machine")
    arguments = parser.parse_args()
    machines = read_machines(arguments.machines_file)
    if len(arguments.addresses) != len(machines):
        parser.error(f"address_count={len(arguments.addresses)} differs from machine_count={len(machines)}")
    print(format_host_list(machines, arguments.addresses), end="")


if __name__ == "__main__":
    main()
