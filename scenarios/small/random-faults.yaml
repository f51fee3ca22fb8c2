extends: [../random-faults.yaml, ../common/two-cores.yaml]

variables:
  rollbackCount: 1
  movedNodes: [table]
  drainedNodes: ["any:table"]

topology:
  queue: {addedNodes: 0}

expectedMinimums:
  faultCount: 2
