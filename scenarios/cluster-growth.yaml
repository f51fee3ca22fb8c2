# Under load and during a backfill, the table and the queue go from 3 nodes to 9, and then to 6.
# The drained nodes are the initial ones, which are all that the applications' cluster file places.
extends: [common/light-fleet.yaml]

variables:
  formats: [listing, order]
  drainedNodes: [table-1, table-2, table-3, queue-1, queue-2, queue-3]
  # Slow enough that the backfill outlasts the moves.
  recordsPerSecond: 5000

topology:
  table: {addedNodes: 6, shards: 24}
  queue: {addedNodes: 6, shards: 12}

data:
  records: {listings: 3000000, orders: 500000}

timeline:
  - load: {release: v2, threads: $bulkThreads}
  - deploy: {release: v2-v3}
  - stage: change
  - start: {formats: $formats, version: 3, holds: [before_backfill]}
  - throttle: {formats: $formats, recordsPerSecond: $recordsPerSecond}
  - waitForPhase: {formats: $formats, phase: migrating}
  - promote: {formats: $formats}
  - sleep: 3s
  - addNodes: [table, queue]
  - waitForMoves: {holding: [table, queue]}
  - drainNodes: $drainedNodes
  - waitForMoves: {empty: $drainedNodes}
  - kill: $drainedNodes
  - expectPhase: {formats: [listing], phase: migrating, after: 0s}
  - throttle: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: migrated}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - stage: verification
  - stop: applications
  - drain: {release: v3}
  - verify: {release: v3, threads: $bulkThreads}
