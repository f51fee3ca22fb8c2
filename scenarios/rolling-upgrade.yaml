# Under load and during a backfill, every node and application moves to this build of Phasegate,
# back, and forward again. The upgrade is then finalized, and a paused old application resumes.
extends: [common/light-fleet.yaml]

previousBuildCommand: ../testing/compatibility/build-previous

variables:
  # Slow enough that the backfill outlasts the three passes.
  recordsPerSecond: 2000
  # One node of each kind at a time, as on three hosts.
  hosts:
    - {nodes: [coordinator-1, table-1, queue-1, cache-1]}
    - {nodes: [coordinator-2, table-2, queue-2, cache-2]}
    - {nodes: [coordinator-3, table-3, queue-3, cache-3]}

data:
  records: {listings: 3000000, orders: 500000}

fleet:
  paused:
    traffic:
      - {dataset: listings, operation: table_write, ratePerSecond: $writesPerSecond}
      - {dataset: logins, operation: cache_write, ratePerSecond: $writesPerSecond}
      - {dataset: orders, operation: enqueue, ratePerSecond: $messagesPerSecond}

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1-v2}
  - stage: change
  - start: {formats: $formats, version: 2, holds: [before_backfill]}
  - throttle: {formats: $formats, recordsPerSecond: $recordsPerSecond}
  - waitForPhase: {formats: $formats, phase: migrating}
  - promote: {formats: $formats}
  - repeat:
      values:
        - {build: current, applications: applications}
        - {build: previous, applications: applications}
        - {build: current, applications: [web, worker]}
      actions:
        - repeat:
            values: $hosts
            actions:
              - replaceBuild: {targets: $nodes, build: $build}
        - replaceBuild: {targets: $applications, build: $build}
  - pause: paused
  - finalizeUpgrade: {}
  - resume: paused
  # These registrations use the new log encoding.
  - replaceBuild: {targets: [web, worker], build: current}
  - expectPhase: {formats: [listing], phase: migrating, after: 3s}
  - throttle: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: migrated}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - stage: verification
  - stop: applications
  - drain: {release: v2}
  - verify: {release: v2, threads: $bulkThreads}

expectedMinimums:
  counters/outdatedWriteCount: 100
