# 1,000 machines: 3 coordinator, 360 table, 30 queue, 186 cache, 300 application and 121 converter.
extends: [../common/one-core-machines.yaml]

variables:
  applicationHosts: 300
  cacheWritesPerSecond: 60000
  readsPerSecond: 12000
  tableWritesPerSecond: 5000
  messagesPerSecond: 700
  churnPerSecond: 50

topology:
  table: {nodes: 360, shards: 360}
  queue: {nodes: 30, shards: 30}
  cache: {nodes: 186}

data:
  records: {listings: 4000000000, logins: 6000000, orders: 30000000}

fleet:
  web: {processes: 600}
  worker: {processes: 1500}
  converter: {processes: 121}
