# The marketplace on machines with one core and 4 GiB. A machine has one store node, relay or
# converter, or two web processes and five workers. Host 0 has no instance. Files that extend this one
# set the sizes.
extends: [marketplace-cluster.yaml]

variables:
  bulkOptions: [-Xmx1500m, -Xmn512m]
  bulkThreads: 1
  rolloutBatchSize: $applicationMachineCount # Each machine replaces one process at a time.
  pauseDuration: 10m
  baselineDuration: 30s
  adaptiveConversion:
    - sleep: 60s
  cpuStarvedNode: table-4
  slowDiskNode: table-8
  killedInstances: [queue-2, relay-2, web-1, worker-2, converter-2]
  lostNodes: [table-2, table-6, cache-1]
  finalRelease: v2-v3
  throttling:
    - throttle: {formats: $formats, unthrottled: true}
  # Nodes are slow, and the queue is rolled back and upgraded again.
  conversionFaults:
    - slowDown: {targets: $cpuStarvedNode, fault: cpu, duration: 10s}
    - slowDown: {targets: $slowDiskNode, fault: disk, duration: 10s}
    - slowDown: {targets: [queue-1, cache-2, relay-3], fault: delay, duration: 10s}
    - waitForPhase: {formats: [order], phase: migrated, timeout: 5m}
    - rollback: {formats: [order]}
    - waitForPhase: {formats: [order], phase: rolled_back, timeout: 5m}
    - start: {formats: [order], version: 2}
    - throttle: {formats: [order], unthrottled: true}
  failover: []
  # Lossy, with a partition, a coordinator failover and lost machines.
  secondChange:
    - stop: [web, worker, converter]
    - deploy: {release: v2-v3, targets: [worker, converter]}
    - deploy: {release: v2-v3, targets: web}
    - partition: {from: "zone:c", to: all}
    - sleep: 10s
    - start: {formats: [order], version: 3}
    - throttle: {formats: [order], recordsPerSecond: 1000} # The backfill must outlast the faults.
    - sleep: 20s
    - expectPhase: {formats: [order], phase: pending}
    - heal: {}
    - waitForPhase: {formats: [order], phase: migrating}
    - kill: $killedInstances
    - waitForMachineLoss: $lostNodes
    - evict: previous
    - expectPhase: {formats: [order], phase: migrating}
    - throttle: {formats: [order], unthrottled: true}
    - kill: coordinator-1 # The preferred leader.
    - restart: {targets: previous}
    - waitForPhase: {formats: [order], phase: migrated, timeout: 5m}
    - contract: {formats: [order]}
    - waitForPhase: {formats: [order], phase: stable}

jvmOptions: [-XX:+UseSerialGC]

topology:
  network: hosts
  coordinator: {jvmOptions: [-Xmx2g, -Xms2g, -Xmn256m]}
  table: {jvmOptions: [-Xmx1500m, -Xms1500m, -Xmn256m]}
  queue: {jvmOptions: [-Xmx1500m, -Xms1500m, -Xmn256m]}
  cache: {jvmOptions: [-Xmx2800m, -Xms2800m, -Xmn64m]}
  relay: {jvmOptions: [-Xmx2g, -Xms2g, -Xmn256m]}

# About the smallest listing, so that 33 million fit a disk of 32 GiB twice.
data:
  records: {listings: $rowCount, logins: $cacheEntryCount, orders: $messageCount}
  medianValueBytes: 140

fleet:
  web:
    warmup: 20s
    jvmOptions: [-Xmx256m, -Xms128m, -Xmn48m, -XX:TieredStopAtLevel=1]
    traffic:
      - {dataset: logins, operation: cache_write, ratePerSecond: $cacheWritesPerSecond}
      - {dataset: logins, operation: cache_read, ratePerSecond: $readsPerSecond}
      - {dataset: listings, operation: cached_read, ratePerSecond: $readsPerSecond}
      - {dataset: listings, operation: table_write, ratePerSecond: $tableWritesPerSecond}
      - {dataset: orders, operation: enqueue, ratePerSecond: $messagesPerSecond}
  worker:
    jvmOptions: [-Xmx128m, -Xmn16m, -XX:TieredStopAtLevel=1]
    traffic:
      - {dataset: orders, operation: consume, ratePerSecond: $messagesPerSecond}
  converter:
    sessionsPerProcess: 3
    sendingSessionsPerProcess: 1
    churnPerSecond: $churnPerSecond
    backfillThreadsPerProcess: 2
    jvmOptions: $bulkOptions
  last:
    jvmOptions: [-Xmx128m, -XX:TieredStopAtLevel=1]
  paused:
    staleWritesPerSecond: 1000
    jvmOptions: [-Xmx256m, -XX:TieredStopAtLevel=1]
    traffic:
      - {dataset: listings, operation: table_write, ratePerSecond: 10}
      - {dataset: logins, operation: cache_write, ratePerSecond: 10}

# Inject the partition, its end and the loss of machines when host 0 prints that it waits for them.
timeline:
  - load: {release: v1, threads: $bulkThreads, jvmOptions: $bulkOptions}
  - deploy: {release: v1, targets: [paused, last, worker]}
  - pause: paused
  - deploy: {release: v1, targets: [web, converter]}
  - stage: baseline
  - sleep: $baselineDuration

  # The first change: all data. The rollout runs under load.
  - stage: change
  - start: {formats: $formats, version: 2}
  - deploy: {release: v1-v2, targets: [worker, web, converter], batchSize: $rolloutBatchSize}
  - sleep: 5s
  - stop: last
  - waitForPhase: {formats: $formats, phase: migrating}
  - repeat: {count: 1, actions: $adaptiveConversion} # Under the adaptive budget.

  - stage: verification
  - repeat: {count: 1, actions: $throttling}
  - repeat: {count: 1, actions: $conversionFaults}
  - waitForPhase: {formats: $formats, phase: migrated, timeout: 20m}
  - repeat: {count: 1, actions: $failover}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - repeat: {count: 1, actions: $secondChange}
  - waitForPause: {targets: paused, duration: $pauseDuration}
  - startStaleWrites: paused
  - resume: paused
  - sleep: 20s
  - stop: applications
  - verify: {release: $finalRelease, threads: $bulkThreads, sampleInterval: 1000, checksums: true, jvmOptions: $bulkOptions}

expectedMinimums:
  staleWriteAttemptCount: 1000
  counters/checksummed.listings: $rowCount
  counters/checksummed.orders: $messageCount
