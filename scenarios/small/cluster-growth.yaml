extends: [../cluster-growth.yaml, ../common/two-cores.yaml]

variables:
  drainedNodes: [table-1, queue-1]
  recordsPerSecond: 5

topology:
  table: {addedNodes: 1}
  queue: {addedNodes: 1}
