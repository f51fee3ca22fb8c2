# One release changes a table row, a cache entry and a message, at peak traffic.
extends: [common/marketplace-cluster.yaml]
benchmark: true

variables:
  bulkThreads: 12
  windowDuration: 12s
  baselineDuration: 30s
  readsPerSecond: 50000
  cacheWritesPerSecond: 25000
  tableWritesPerSecond: 5000
  messagesPerSecond: 700

topology:
  table: {shards: 6, jvmOptions: [-Xmx2g]}
  queue: {shards: 3, jvmOptions: [-Xmx1g]}
  cache: {jvmOptions: [-Xmx2g, -XX:MaxDirectMemorySize=5g], options: {maxMebibytes: 4096}}

data:
  records: {listings: 30000000, logins: 5000000, orders: 5000000}

fleet:
  web:
    processes: 3
    sessionsPerProcess: 200
    sendingSessionsPerProcess: 50
    warmup: 14s
    jvmOptions: [-Xmx1500m]
    traffic:
      - {dataset: listings, operation: cached_read, ratePerSecond: $readsPerSecond}
      - {dataset: logins, operation: cache_read, ratePerSecond: $readsPerSecond}
      - {dataset: logins, operation: cache_write, ratePerSecond: $cacheWritesPerSecond}
      - {dataset: listings, operation: table_write, ratePerSecond: $tableWritesPerSecond}
      - {dataset: orders, operation: enqueue, ratePerSecond: $messagesPerSecond}
  worker:
    processes: 2
    sessionsPerProcess: 750
    sendingSessionsPerProcess: 30
    warmup: 3s
    traffic:
      - {dataset: orders, operation: consume, ratePerSecond: $messagesPerSecond}
  converter:
    backfillThreadsPerProcess: 12
    jvmOptions: [-Xmx1500m]

timeline:
  - load: {release: v1, threads: $bulkThreads, jvmOptions: [-Xmx3g]}
  - deploy: {release: v1}
  - sleep: $windowDuration
  - stage: baseline
  - sleep: $baselineDuration
  - stage: change
  - start: {formats: $formats, version: 2}
  - deploy: {release: v1-v2, batchSize: 1}
  - during:
      actions: [waitForPhase: {formats: $formats, phase: migrated, timeout: 30m}]
      loop: [pairedWindow: {formats: $formats}]
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - sleep: $windowDuration
  - stage: verification
  - stop: applications
  - drain: {release: v2, concurrency: 4096, jvmOptions: [-Xmx3g]}
  - verify: {release: v2, threads: $bulkThreads, jvmOptions: [-Xmx3g]}

expectedMinimums:
  sessionCount: 2100
