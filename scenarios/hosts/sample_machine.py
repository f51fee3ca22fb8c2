#!/usr/bin/env python3
"""Prints one JSON line for each interval, with the time and bytes that this Linux machine has used in it.

Run it beside `phasegate scenario host`. `threads` maps "GROUP THREAD_POOL" to the milliseconds for which
those threads ran, and waited for a core. An exited thread counts up to its last sample.
"""

import argparse
import json
import re
import shutil
import time
from collections import Counter
from pathlib import Path

CPU_COLUMNS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
MILLIS_PER_TICK = 10
SECTOR_BYTES = 512
# The argument of a node's JVM is its instance, and that of an application is INSTANCE.N.json.
INSTANCE_ARGUMENT = re.compile(r"(?:.*/)?([a-z]+)-\d+(?:\.\d+)?(?:\.json)?")
MIN_LISTED_MILLIS = 20


def read_rows(file):
    return [line.split() for line in Path(file).read_text().splitlines()]


def read_machine_counters():
    counters = Counter({name: int(ticks) * MILLIS_PER_TICK for name, ticks in zip(CPU_COLUMNS, read_rows("/proc/stat")[0][1:])})
    for row in read_rows("/proc/net/dev")[2:]:
        counters[row[0] + "receivedBytes"], counters[row[0] + "sentBytes"] = int(row[1]), int(row[9])
    for row in read_rows("/proc/diskstats"):
        if Path("/sys/block", row[2], "device").exists():
            counters.update(readBytes=int(row[5]) * SECTOR_BYTES, writtenBytes=int(row[9]) * SECTOR_BYTES, diskBusy=int(row[12]))
    return counters


def get_group_name(process_directory):
    arguments = (process_directory / "cmdline").read_text().split("\0")
    instances = [match[1] for match in map(INSTANCE_ARGUMENT.fullmatch, arguments[-3:]) if match]
    return instances[-1] if instances else Path(arguments[0]).name or "kernel"


def read_thread_times():
    """Maps the ID of each thread to its pool's name, and its nanoseconds of running and of waiting."""
    times = {}
    for process_directory in Path("/proc").glob("[0-9]*"):
        try:
            group_name = get_group_name(process_directory)
            for thread_directory in (process_directory / "task").iterdir():
                pool_name = re.sub(r"[-#/: ]*\d.*|\n", "", (thread_directory / "comm").read_text())
                running_nanos, waiting_nanos, _ = map(int, (thread_directory / "schedstat").read_text().split())
                times[thread_directory.name] = (f"{group_name} {pool_name}", running_nanos, waiting_nanos)
        except (FileNotFoundError, ProcessLookupError):
            continue  # The process has exited.
    return times


def sum_pool_millis(times, previous_times):
    running_nanos, waiting_nanos = Counter(), Counter()
    for thread_id, (name, running, waiting) in times.items():
        _, previous_running, previous_waiting = previous_times.get(thread_id, (name, 0, 0))
        running_nanos[name] += running - previous_running
        waiting_nanos[name] += waiting - previous_waiting
    return {name: [nanos // 10**6, waiting_nanos[name] // 10**6]
            for name, nanos in running_nanos.items() if nanos >= MIN_LISTED_MILLIS * 10**6}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path, help="the directory whose free space is reported")
    parser.add_argument("--interval-seconds", type=float, default=10)
    arguments = parser.parse_args()
    counters, times = read_machine_counters(), read_thread_times()
    while True:
        time.sleep(arguments.interval_seconds)
        previous_counters, previous_times = counters, times
        counters, times = read_machine_counters(), read_thread_times()
        print(json.dumps({"time": round(time.time(), 1), **(counters - previous_counters),
                          "freeDiskMiB": shutil.disk_usage(arguments.work_directory).free >> 20,
                          "threads": sum_pool_millis(times, previous_times)}, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
