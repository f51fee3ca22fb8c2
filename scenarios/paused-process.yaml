# A process is paused before expand and resumes after contract. It then sends old-format writes
# for hot keys straight to the stores, past the client library's own check.
extends: [common/light-fleet.yaml]

jvmOptions: [-XX:+UseG1GC, -XX:ActiveProcessorCount=4, -Xms128m]

variables:
  pauseAfterContract: 0s
  staleWriteDuration: 12s

fleet:
  paused:
    staleWritesPerSecond: 5000
    traffic:
      - {dataset: listings, operation: cached_read, ratePerSecond: $readsPerSecond}
      - {dataset: listings, operation: table_write, ratePerSecond: $writesPerSecond}
      - {dataset: logins, operation: cache_write, ratePerSecond: $writesPerSecond}

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1}
  - stage: baseline
  - sleep: $staleWriteDuration
  - stage: change
  - pause: paused
  - start: {formats: $formats, version: 2}
  - deploy: {targets: [web, worker], release: v1-v2}
  - waitForPhase: {formats: $formats, phase: migrated}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - deploy: {targets: [web, worker], release: v2}
  - sleep: $pauseAfterContract
  - startStaleWrites: paused
  - resume: paused
  - sleep: $staleWriteDuration
  - stage: verification
  - stop: applications
  - drain: {release: v2}
  - verify: {release: v2, threads: $bulkThreads}

expectedMinimums:
  staleWriteAttemptCount: 50000
