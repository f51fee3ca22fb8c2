# 30 million old messages are ready, delayed, in flight or dead-lettered on queue nodes limited to
# 2 GiB. The old version is contracted while nearly all are still queued. Thirty days later, a build
# with no old codec handles every message and replays the dead letters.
extends: [common/marketplace-cluster.yaml]

variables:
  messagesPerSecond: 700
  delayedMessages: 3000000
  inFlightMessages: 100000
  deadLetters: 10000
  drainConcurrency: 8000
  baselineDuration: 12s

topology:
  queue: {shards: 12, jvmOptions: [-Xmx768m, -XX:+UseG1GC], memoryLimitMiB: 2048}

data:
  records: {orders: 30000000}

fleet:
  web:
    processes: 2
    datasets: [orders]
    warmup: 2s
    traffic:
      - {dataset: orders, operation: enqueue, ratePerSecond: $messagesPerSecond}
  worker:
    processes: 2
    datasets: [orders]
    backfillThreadsPerProcess: $bulkThreads
    traffic:
      - {dataset: orders, operation: consume, ratePerSecond: $messagesPerSecond}

timeline:
  - load:
      release: v1
      datasets: [orders]
      threads: $bulkThreads+4
      delayedMessages: $delayedMessages
      inFlightMessages: $inFlightMessages
      deadLetters: $deadLetters
      delay: 7d
  - deploy: {release: v1}
  - deploy: {release: v1-v2}
  - stage: baseline
  - sleep: $baselineDuration
  - stage: change
  - start: {formats: [order], version: 2}
  - contract: {formats: [order]}
  - waitForPhase: {formats: [order], phase: stable, timeout: 15m}
  - stage: verification
  - deploy: {release: v2}
  - expectRefused: v1
  - jumpClock: {targets: stores, by: 30d}
  - sleep: 2s
  - stop: applications
  - drain: {release: v2, datasets: [orders], concurrency: $drainConcurrency, replayDeadLetters: true}
  - verify: {release: v2, datasets: [orders], threads: $bulkThreads}

expectedMinimums:
  changes/0/convertedRecordCount: 29000000
