# Under load and during a backfill, a table, a queue and a cache node are lost for good. After the
# repair, which no command starts, a second replica of the same groups is lost.
extends: [common/light-fleet.yaml]
# The p99 during the repair is at most twice the baseline.
benchmark: true

variables:
  formats: [listing, login, order]
  # Slow enough that the backfill outlasts the repair delay.
  recordsPerSecond: 4000
  baselineDuration: 31s

topology:
  table: {addedNodes: 1}
  queue: {addedNodes: 1}
  cache: {addedNodes: 1}

data:
  records: {listings: 3000000, orders: 500000}

timeline:
  - addNodes: [table, queue]
  - waitForMoves: {holding: [table, queue]}
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1-v2}
  - sleep: 2s
  - stage: baseline
  - sleep: $baselineDuration
  - stage: change
  - start: {formats: $formats, version: 2, holds: [before_backfill]}
  - throttle: {formats: $formats, recordsPerSecond: $recordsPerSecond}
  - waitForPhase: {formats: $formats, phase: migrating}
  - promote: {formats: $formats}
  - sleep: 3s
  - kill: [table-1, queue-1, cache-1]
  - waitForRepair: previous
  # After the repair the three other nodes of each store hold every shard.
  - sleep: 3s
  - kill: [table-2, queue-2, cache-2]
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
  faultCount: 6
  # The first repair is the largest, which is the table node's.
  repairs/0/megabytesPerSecond: 200
  faultLatencies/0/baselineP99Millis: 0
