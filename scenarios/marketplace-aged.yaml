# A lossy change of nested records that ordinary puts, deletes and enqueues have written, with a full cache.
extends: [marketplace.yaml]

variables:
  formats: [listing, order]

topology:
  cache: {jvmOptions: [-Xmx2g], options: {maxMebibytes: 256}}

data:
  records: {listings: 7500000, logins: 1250000, orders: 1250000}

timeline:
  - expectEvictionAfter: 15s
  - load: {release: v2, threads: $bulkThreads, individualWrites: true, jvmOptions: [-Xmx3g]}
  - deploy: {release: v2}
  - sleep: $windowDuration
  - stage: baseline
  - sleep: $baselineDuration
  - stage: change
  - start: {formats: $formats, version: 3}
  - deploy: {release: v2-v3, batchSize: 1}
  - during:
      actions: [waitForPhase: {formats: $formats, phase: migrated, timeout: 30m}]
      loop: [pairedWindow: {formats: $formats}]
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - sleep: $windowDuration
  - stage: verification
  - stop: applications
  - drain: {release: v3, concurrency: 4096, jvmOptions: [-Xmx3g]}
  - verify: {release: v3, threads: $bulkThreads, jvmOptions: [-Xmx3g]}

expectedMaximums:
  evictedEntryMissRatio: 0.05 # As in slow-machines.yaml, whose cache has the same size.
