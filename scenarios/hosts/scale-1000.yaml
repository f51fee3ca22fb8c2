# 1,000 machines: host 0, 3 coordinator, 360 table, 30 queue, 90 cache, 126 relay, 300 application and 90 converter.
# Give each coordinator machine 8 cores.
extends: [../common/one-core-machines.yaml]

variables:
  applicationMachineCount: 300
  rowCount: 4000000000
  cacheEntryCount: 6000000
  messageCount: 30000000
  cacheWritesPerSecond: 250000
  readsPerSecond: 10000
  tableWritesPerSecond: 5000
  messagesPerSecond: 700
  churnPerSecond: 50

topology:
  table: {nodes: 360, shards: 360}
  queue: {nodes: 30, shards: 30}
  cache: {nodes: 90}
  relay: {nodes: 126}
  relayGroups: 6

fleet:
  web: {processes: 600}
  worker: {processes: 1500}
  converter: {processes: 90}
