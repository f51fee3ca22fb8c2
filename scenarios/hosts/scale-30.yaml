# 32 machines: 3 coordinator, 9 table, 3 queue, 6 cache, 8 application and 3 converter.
extends: [../common/one-core-machines.yaml]

variables:
  beforeRollout: {sleep: 0s}
  webBatchSize: 8
  cacheWritesPerSecond: 1600
  readsPerSecond: 320
  tableWritesPerSecond: 133
  messagesPerSecond: 19
  churnPerSecond: 1.3

topology:
  table: {nodes: 9, shards: 9}
  queue: {nodes: 3, shards: 3}
  cache: {nodes: 6}

data:
  records: {listings: 100000000, logins: 160000, orders: 800000}

fleet:
  web: {processes: 16}
  worker: {processes: 40}
  converter: {processes: 3}
