# 1,000 machines: 3 coordinator, 360 table, 24 queue, 84 cache, 120 relay, 300 application and 109 converter.
extends: [../common/one-core-machines.yaml]

variables:
  cacheWritesPerSecond: 250000
  readsPerSecond: 10000
  tableWritesPerSecond: 5000
  messagesPerSecond: 700
  churnPerSecond: 50

topology:
  table: {nodes: 360, shards: 360}
  queue: {nodes: 24, shards: 24}
  cache: {nodes: 84}
  relay: {nodes: 120}
  relayGroups: 6

data:
  records: {listings: 4000000000, logins: 6000000, orders: 30000000}

fleet:
  web: {processes: 600}
  worker: {processes: 1500}
  converter: {processes: 109}
