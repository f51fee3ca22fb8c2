# One release changes a table row, a cache entry and a message, at peak traffic.
extends: [common/marketplace-cluster.yaml]
benchmark: true
# Each status visits every session, so more frequent polls add to the measured load.
statusInterval: 100ms

variables:
  bulkThreads: 12
  windowDuration: 12s
  baselineDuration: 30s
  readsPerSecond: 50000
  cacheWritesPerSecond: 25000
  tableWritesPerSecond: 5000
  messagesPerSecond: 700
  oldRelease: v1
  changeRelease: v1-v2
  newRelease: v2
  newVersion: 2
  bulkOptions: [-Xmx3g]
  preparation:
    - load: {release: $oldRelease, threads: $bulkThreads, jvmOptions: $bulkOptions}
  redeployment:
    - deploy: {release: $oldRelease, batchSize: 1}
  announcement:
    - start: {formats: $formats, version: $newVersion}
  rollout:
    - deploy: {release: $changeRelease, batchSize: 1}
  # common/paired-windows.yaml replaces this.
  conversionLoop:
    - sleep: 100ms
  contraction:
    - contract: {formats: $formats}
  verification:
    - verify: {release: $newRelease, threads: $bulkThreads, sampleInterval: 1000, checksums: true, jvmOptions: $bulkOptions}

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
  - repeat: {count: 1, actions: $preparation}
  - deploy: {release: $oldRelease}
  - sleep: $windowDuration
  - stage: baseline
  - sleep: $baselineDuration
  - stage: redeployment
  - repeat: {count: 1, actions: $redeployment}
  - stage: change
  - repeat: {count: 1, actions: $announcement}
  - repeat: {count: 1, actions: $rollout}
  - during:
      actions: [waitForPhase: {formats: $formats, phase: migrated, timeout: 30m}]
      loop: $conversionLoop
  - repeat: {count: 1, actions: $contraction}
  - waitForPhase: {formats: $formats, phase: stable}
  - sleep: $windowDuration
  - stage: verification
  - stop: applications
  - repeat: {count: 1, actions: $verification}

expectedMinimums:
  sessionCount: 2100
