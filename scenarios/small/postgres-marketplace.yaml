# The sessions open more connections than the server has.
extends: [../postgres-marketplace.yaml]

variables:
  bulkThreads: 1
  faultInterval: 2s
  readsPerSecond: 50
  writesPerSecond: 10
  messagesPerSecond: 20
  handledMessagesPerSecond: 100

jvmOptions:
  [-XX:+UseSerialGC, -XX:TieredStopAtLevel=1, -XX:ActiveProcessorCount=2, -Xms128m, -Xmn64m]

topology:
  coordinator: {nodes: 1}
  servers:
    postgres:
      settings: [max_connections=20]
      pgbouncer: [default_pool_size=15, max_client_conn=500, server_login_retry=1]

data:
  records: {listings: 3000, logins: 500, orders: 200}

fleet:
  web: {processes: 1, sessionsPerProcess: 8, sendingSessionsPerProcess: 4, warmup: 2s}
  worker: {processes: 1, sessionsPerProcess: 24}
  converter: {backfillThreadsPerProcess: 1}

expectedMinimums:
  sessionCount: 32
