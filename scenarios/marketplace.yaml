# One release changes a table row, a cache entry and a message, at peak traffic.
extends: [common/marketplace-cluster.yaml]

variables:
  bulkThreads: 12
  windowDuration: 12s

topology:
  table: {jvmOptions: [-Xmx6g]}
  queue: {jvmOptions: [-Xmx3g]}
  cache: {jvmOptions: [-Xmx10g]}

data:
  records: {listings: 30000000, logins: 5000000, orders: 5000000}

fleet:
  web:
    processes: 3
    sessionsPerProcess: 200
    sendingSessionsPerProcess: 50
    warmup: 8s
    jvmOptions: [-Xmx3g]
    traffic:
      - {dataset: listings, operation: cached_read, ratePerSecond: 50000}
      - {dataset: logins, operation: cache_read, ratePerSecond: 50000}
      - {dataset: logins, operation: cache_write, ratePerSecond: 25000}
      - {dataset: listings, operation: table_write, ratePerSecond: 5000}
      - {dataset: orders, operation: enqueue, ratePerSecond: 700}
  worker:
    processes: 2
    sessionsPerProcess: 750
    sendingSessionsPerProcess: 30
    warmup: 3s
    jvmOptions: [-Xmx2g]
    traffic:
      - {dataset: orders, operation: consume, ratePerSecond: 700}
  converter:
    backfillThreadsPerProcess: 12
    jvmOptions: [-Xmx4g, -Xmn2g, -XX:+UseParallelGC, -XX:ParallelGCThreads=4]

timeline:
  - load: {release: v1, threads: $bulkThreads, jvmOptions: [-Xmx4g, -XX:+UseParallelGC]}
  - deploy: {release: v1}
  - sleep: 5s
  - stage: baseline
  - sleep: $windowDuration
  - stage: change
  - start: {formats: $formats, version: 2}
  - deploy: {release: v1-v2, batchSize: 1}
  - waitForPhase: {formats: $formats, phase: migrated, timeout: 30m}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - sleep: $windowDuration
  - stage: verification
  - stop: applications
  - drain: {release: v2, concurrency: 4096, jvmOptions: [-Xmx4g, -XX:+UseParallelGC]}
  - verify: {release: v2, threads: $bulkThreads, jvmOptions: [-Xmx4g, -XX:+UseParallelGC]}

expectedMinimums:
  sessionCount: 2100
