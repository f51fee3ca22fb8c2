# A twelfth of full-scale.yaml on 27 machines, with its rows per disk and JVMs per machine, and all faults.
extends: [../common/shared-machines.yaml]

variables:
  rolloutBatchSize: 15
  rowCount: 333000000
  cacheEntryCount: 500000
  messageCount: 2500000
  cacheWritesPerSecond: 20833
  readsPerSecond: 833
  tableWritesPerSecond: 417
  messagesPerSecond: 58
  churnPerSecond: 4.2
  convertedRowsPerSecond: 583000
  lostNodes: [table-10, cache-2, cache-5, queue-2]

topology:
  table: {nodes: 12, shards: 24}
  queue: {nodes: 3, shards: 3}
  cache: {nodes: 6}
  relay: {nodes: 12}
  relayGroups: 6

fleet:
  web: {processes: 50}
  worker: {processes: 125}
  converter: {processes: 8}

timeout: 90m
