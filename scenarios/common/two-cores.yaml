# Reduces a scenario with a web and a worker group to fit two cores. Extend it last.
variables:
  bulkThreads: 1
  readsPerSecond: 100
  writesPerSecond: 30
  messagesPerSecond: 10
  deletesPerSecond: 2

jvmOptions:
  [-XX:+UseSerialGC, -XX:TieredStopAtLevel=1, -XX:ActiveProcessorCount=2, -Xms128m, -Xmn64m]

topology:
  table: {shards: 3}
  queue: {shards: 3}

data:
  records: {listings: 5000, logins: 1000, orders: 1000}

fleet:
  web: {processes: 1}
  worker: {processes: 1}
