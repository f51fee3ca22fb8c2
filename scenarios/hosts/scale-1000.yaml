# 1,000 machines: 3 coordinator, 360 table, 30 queue, 186 cache, 300 application and 121 converter.
extends: [../common/one-core-machines.yaml]

variables:
  # A rolling replacement of seven JVMs on one core takes over four minutes.
  beforeRollout: {stop: [web, worker, converter]}
  webBatchSize: 600
  cacheWritesPerSecond: 50000
  readsPerSecond: 10000
  tableWritesPerSecond: 5000
  messagesPerSecond: 700
  churnPerSecond: 50

topology:
  table: {nodes: 360, shards: 360}
  queue: {nodes: 30, shards: 30}
  cache: {nodes: 186}

data:
  records: {listings: 1000000000, logins: 6000000, orders: 30000000}

fleet:
  web: {processes: 600, warmup: 70s}
  worker: {processes: 1500, sessionsPerProcess: 1, churnPerSecond: 0}
  converter: {processes: 121, sessionsPerProcess: 3, churnPerSecond: $churnPerSecond}
