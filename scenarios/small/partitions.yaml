extends: [../partitions.yaml, ../common/two-cores.yaml]

variables:
  partitions:
    - changed: [listing, login, order]
      version: 2
      partition: {from: [leader, table-1, queue-1, cache-1, worker-1], to: all}
    - changed: [listing, login, order]
      version: 3
      partition: {from: web-1, to: coordinator, reject: true}

expectedMinimums:
  faultCount: 6
