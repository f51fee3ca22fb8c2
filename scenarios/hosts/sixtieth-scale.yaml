# A sixtieth of full-scale.yaml, with all faults. run_locally.py fits its 13 machines on one with 32 cores.
extends: [../common/shared-machines.yaml]

variables:
  bulkThreads: 3
  rolloutBatchSize: 6
  rowCount: 67000000
  cacheEntryCount: 100000
  messageCount: 500000
  cacheWritesPerSecond: 4167
  readsPerSecond: 167
  tableWritesPerSecond: 83
  messagesPerSecond: 12
  churnPerSecond: 0.8
  convertedRowsPerSecond: 117000
  cpuStarvedNode: table-1
  slowDiskNode: table-2
  lostNodes: [table-3, cache-2, queue-2]

topology:
  table: {nodes: 3, shards: 6}
  queue: {nodes: 3, shards: 3}
  cache: {nodes: 3}
  relay: {nodes: 6}
  relayGroups: 3

fleet:
  web: {processes: 10}
  worker: {processes: 25}
  converter: {processes: 2}
