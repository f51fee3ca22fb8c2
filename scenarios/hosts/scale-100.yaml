# 102 machines: 3 coordinator, 36 table, 3 queue, 18 cache, 30 application and 12 converter.
extends: [../common/one-core-machines.yaml]

variables:
  beforeRollout: {sleep: 0s}
  webBatchSize: 30
  cacheWritesPerSecond: 6000
  readsPerSecond: 1200
  tableWritesPerSecond: 500
  messagesPerSecond: 70
  churnPerSecond: 5

topology:
  table: {nodes: 36, shards: 36}
  queue: {nodes: 3, shards: 3}
  cache: {nodes: 18}

data:
  records: {listings: 100000000, logins: 600000, orders: 3000000}

fleet:
  web: {processes: 60}
  worker: {processes: 150}
  converter: {processes: 12}
