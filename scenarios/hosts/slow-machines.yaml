# slow-machines with each node on its own machine. Drop 5% of the packets of the named node while host 0
# prints that it is slowed externally.
extends: [../slow-machines.yaml]

variables:
  slowdowns:
    - slowDown: {targets: [table-1, queue-1, cache-1, coordinator-1], fault: cpu, duration: 13s}
    - slowDown: {targets: [table-2, queue-2, cache-2, coordinator-1], fault: delay, duration: 13s}
    - slowDown: {targets: [table-3, queue-3, cache-3, coordinator-1], fault: loss, duration: 13s, external: true}
    - slowDown: {targets: [table-1, queue-1, coordinator-1], fault: disk, duration: 13s}

topology:
  network: hosts
