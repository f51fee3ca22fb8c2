# A lossy change is rolled back from each phase. Each time the old build serves traffic and edits
# the records, whose new fields must still be there when the last attempt completes.
extends: [common/light-fleet.yaml]

variables:
  formats: [listing, order]
  phaseDuration: 5s
  rolloutBatchSize: 2
  # Low enough that the backfill is incomplete after phaseDuration.
  throttledRecordsPerSecond: 5000

fleet:
  worker: {backfillThreadsPerProcess: 2}
  # Measures when the old build is admitted again, without the start of a JVM.
  old: {joinDuration: 200ms}

timeline:
  - load: {release: v2, threads: $bulkThreads}
  - deploy: {release: v2}
  - stage: baseline
  - sleep: $phaseDuration
  - stage: change

  # From PENDING: one canary has written the new fields among old processes.
  - start: {formats: $formats, version: 3}
  - deploy: {targets: web-1, release: v2-v3}
  - expectPhase: {formats: $formats, phase: pending, after: $phaseDuration}
  - rollback: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: rolled_back}
  - join: old
  - deploy: {targets: web-1, release: v2}

  - repeat:
      values:
        - {phase: expanded, holds: [before_backfill], rate: 0, duration: 0s}
        - {phase: migrating, holds: [before_backfill], rate: 0, duration: $phaseDuration}
        - {phase: migrating, holds: [], rate: $throttledRecordsPerSecond, duration: $phaseDuration}
        - {phase: migrated, holds: [], rate: 0, duration: $phaseDuration}
      actions:
        - deploy: {targets: [web, worker], release: v2-v3, batchSize: $rolloutBatchSize}
        - start: {formats: $formats, version: 3, holds: $holds}
        - throttle: {formats: $formats, recordsPerSecond: $rate}
        - waitForPhase: {formats: $formats, phase: $phase}
        - sleep: $duration
        - rollback: {formats: $formats}
        - waitForPhase: {formats: $formats, phase: rolled_back}
        - join: old
        - deploy: {targets: [web, worker], release: v2, batchSize: $rolloutBatchSize}
        - verify: {release: v2, threads: $bulkThreads, datasets: [listings]}

  - start: {formats: $formats, version: 3}
  - deploy: {targets: [web, worker], release: v2-v3, batchSize: 1}
  - waitForPhase: {formats: $formats, phase: migrated}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - expectRefused: v2
  - stage: verification
  - stop: applications
  - drain: {release: v3}
  - verify: {release: v3, threads: $bulkThreads}

expectedMinimums:
  changes/9/rollbackMillis: 1
  changes/11/upgradeMillis: 1
