# The marketplace's fleet on one PostgreSQL server with 200 connections behind PgBouncer, and Redis.
# Each session has its own connections, as a process has. The database is killed during the change.
releaseDirectory: ../examples/marketplace/target/releases

variables:
  formats: [listing, login, order]
  bulkThreads: 4
  faultInterval: 15s
  readsPerSecond: 1000
  writesPerSecond: 200
  messagesPerSecond: 700
  # Above the enqueues, so that most consumers are idle once the backlog is handled.
  handledMessagesPerSecond: 2000

# A JVM with hundreds of separate sessions has thousands of threads, which each collection scans.
jvmOptions: [-Xmx2g, -XX:+UseParallelGC, -XX:ParallelGCThreads=2]

topology:
  coordinator: {nodes: 3}
  servers:
    postgres:
      settings: [max_connections=200, shared_buffers=1GB, max_wal_size=4GB]
      pgbouncer: [default_pool_size=150, max_client_conn=15000, listen_backlog=4096, server_login_retry=1]
    redisCount: 3

data:
  records: {listings: 200000, logins: 50000, orders: 2000}

fleet:
  web:
    processes: 3
    sessionsPerProcess: 200
    sendingSessionsPerProcess: 70
    separateSessions: true
    poolSize: 4
    warmup: 8s
    traffic:
      - {dataset: listings, operation: cached_read, ratePerSecond: $readsPerSecond}
      - {dataset: listings, operation: table_write, ratePerSecond: $writesPerSecond}
      - {dataset: logins, operation: cache_read, ratePerSecond: $readsPerSecond}
      - {dataset: logins, operation: cache_write, ratePerSecond: $writesPerSecond}
      - {dataset: orders, operation: enqueue, ratePerSecond: $messagesPerSecond}
  worker:
    processes: 4
    sessionsPerProcess: 375
    separateSessions: true
    traffic:
      - {dataset: orders, operation: consume, ratePerSecond: $handledMessagesPerSecond}
  converter:
    backfillThreadsPerProcess: 2

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1, targets: [worker, converter], batchSize: 1}
  - deploy: {release: v1, targets: web, batchSize: 1}
  - stage: baseline
  - sleep: $faultInterval
  - stage: change
  - start: {formats: $formats, version: 2}
  - throttle: {formats: [listing], recordsPerSecond: 100} # The backfill must outlast the restart.
  - deploy: {release: v1-v2, batchSize: 1}
  - waitForPhase: {formats: [listing], phase: migrating}
  - restartServer: {name: postgres, downtime: 1s}
  - sleep: $faultInterval
  - throttle: {formats: [listing], recordsPerSecond: 0}
  - waitForPhase: {formats: $formats, phase: migrated, timeout: 10m}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - stage: verification
  - stop: applications
  - drain: {release: v2}
  - verify: {release: v2, threads: $bulkThreads}

expectedMinimums:
  sessionCount: 2100
  faultCount: 1
