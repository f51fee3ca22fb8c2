# Table writes far above what the table sustains, during a whole change. The table has one shard, so
# that the nodes reach their limit before the load generators do.
extends: [common/light-fleet.yaml]

variables:
  excessWritesPerSecond: 120000
  excessProcessCount: 4
  windowDuration: 10s

jvmOptions: [-XX:+UseParallelGC, -XX:ParallelGCThreads=4, -Xmx1g, -Xmn400m]

topology:
  sessionTimeout: 5s
  table: {shards: 1, memoryLimitMiB: 2048}
  cache: {memoryLimitMiB: 2048}

data:
  records: {listings: 50000, logins: 5000, orders: 1000}
  # Clients combine the writes of a hot key, which would hide the excess from the nodes.
  zipfExponent: 0

fleet:
  excess:
    processes: $excessProcessCount
    warmup: 10s
    maxInFlightCount: 1000000
    jvmOptions: [-Xmx2g]
    traffic:
      - {dataset: listings, operation: table_write, ratePerSecond: $excessWritesPerSecond}

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {targets: [web, worker], release: v1-v2}
  - stage: overload
  - deploy: {targets: excess, release: v1-v2}
  - sleep: $windowDuration
  - start: {formats: $formats, version: 2}
  - throttle: {formats: $formats, unthrottled: true}
  - waitForPhase: {formats: $formats, phase: migrated, timeout: 2m}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable, timeout: 10s}
  - sleep: $windowDuration
  - stop: excess
  - sleep: 1s
  - stage: change
  - sleep: 5s
  - stage: verification
  - stop: applications
  - drain: {release: v2}
  - verify: {release: v2, threads: $bulkThreads}

expectedMinimums:
  counters/overloadedErrorCount: 1000

expectedMaximums:
  changes/0/switchDelayMillis: 5000
  changes/0/contractMillis: 5000
