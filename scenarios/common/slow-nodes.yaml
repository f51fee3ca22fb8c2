# At peak traffic, during a backfill and with a full cache, each kind of node in turn is slowed, then
# killed. The report's faultLatencies compare each slowdown with the baseline.
extends: [../marketplace.yaml]

benchmark: true

variables:
  formats: [listing]
  downtime: 5s
  backfillRate: 10000
  cacheRetention: 15s
  slowdowns:
    - slowDown: {targets: [table-1, queue-1, cache-1, coordinator-1], fault: cpu, duration: 13s}
    - slowDown: {targets: [table-2, queue-2, cache-2, coordinator-1], fault: delay, duration: 13s}
    - slowDown: {targets: [table-3, queue-3, cache-3, coordinator-1], fault: loss, duration: 13s}
    - slowDown: {targets: [table-1, queue-1, coordinator-1], fault: disk, duration: 13s}

topology:
  network: namespaces
  table: {jvmOptions: [-Xmx2g]}
  queue: {jvmOptions: [-Xmx1g]}
  cache: {jvmOptions: [-Xmx2g], options: {maxMebibytes: 256}}

data:
  records: {listings: 4000000, logins: 1500000, orders: 300000}

timeline:
  - expectEvictionAfter: $cacheRetention
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1-v2}
  - sleep: $baselineDuration
  - stage: baseline
  - sleep: $baselineDuration
  - stage: change
  - start: {formats: $formats, version: 2}
  - throttle: {formats: $formats, recordsPerSecond: $backfillRate}
  - waitForPhase: {formats: $formats, phase: migrating}
  - repeat: {count: 1, actions: $slowdowns}
  - kill: table-2
  - sleep: $downtime
  - restart: {targets: previous}
  - kill: queue-2
  - sleep: $downtime
  - restart: {targets: previous}
  - kill: cache-2
  - sleep: $downtime
  - restart: {targets: previous}
  - kill: leader
  - sleep: $downtime
  - restart: {targets: previous}
  - expectPhase: {formats: $formats, phase: migrating}
  - stage: verification
  - throttle: {formats: $formats, unthrottled: true}
  - waitForPhase: {formats: $formats, phase: migrated}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - stop: applications
  - drain: {release: v1-v2, concurrency: 1024}
  - verify: {release: v1-v2, threads: $bulkThreads}
