# 1,000 machines: host 0, 3 coordinator, 360 table, 30 queue, 90 cache, 126 relay, 300 application and 90 converter.
extends: [../common/one-core-machines.yaml]

variables:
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
  batchInterval: 30ms

data:
  records: {listings: 4000000000, logins: 6000000, orders: 30000000}

fleet:
  web: {processes: 600}
  worker: {processes: 1500}
  converter: {processes: 90}
