# 105 machines: host 0, 3 coordinator, 36 table, 3 queue, 9 cache, 12 relay, 30 application and 11 converter.
extends: [../common/one-core-machines.yaml]

variables:
  applicationMachineCount: 30
  rowCount: 200000000
  cacheEntryCount: 600000
  messageCount: 3000000
  cacheWritesPerSecond: 25000
  readsPerSecond: 1000
  tableWritesPerSecond: 500
  messagesPerSecond: 70
  churnPerSecond: 5

topology:
  table: {nodes: 36, shards: 36}
  queue: {nodes: 3, shards: 3}
  cache: {nodes: 9}
  relay: {nodes: 12}
  relayGroups: 6

fleet:
  web: {processes: 60}
  worker: {processes: 150}
  converter: {processes: 11}
