# 36 machines: host 0, 3 coordinator, 9 table, 3 queue, 3 cache, 6 relay, 8 application and 3 converter.
extends: [../common/one-core-machines.yaml]

variables:
  applicationMachineCount: 8
  rowCount: 50000000
  cacheEntryCount: 160000
  messageCount: 800000
  cacheWritesPerSecond: 6667
  readsPerSecond: 267
  tableWritesPerSecond: 133
  messagesPerSecond: 19
  churnPerSecond: 1.3

topology:
  table: {nodes: 9, shards: 9}
  queue: {nodes: 3, shards: 3}
  cache: {nodes: 3}
  relay: {nodes: 6}
  relayGroups: 3

fleet:
  web: {processes: 16}
  worker: {processes: 40}
  converter: {processes: 3}
