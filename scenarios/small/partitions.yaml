extends: [../partitions.yaml, ../common/two-cores.yaml]

variables:
  partitions:
    - partition: {from: [leader, table-1, queue-1, cache-1, web-1], to: all}

expectedMinimums:
  faultCount: 4
