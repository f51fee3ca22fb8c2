extends: [../common/release-fleet.yaml, ../common/two-cores.yaml]

variables:
  shop: [web, worker]

data:
  records: {reviews: 1000, tasks: 20, submitted-listings: 100}

timeline:
  - apply: {release: v1, groups: $shop, revertWindow: 1d}
  - load: {release: v1, threads: $bulkThreads, datasets: $shopDatasets}
  - deploy: {release: v1, targets: $shop}
  - stage: change
  # The new job type waits, and the converter fails on some reviews.
  - apply: {release: v1-v2, groups: [web], revertWindow: 1d}
  - deploy: {release: v1-v2, targets: web}
  - sleep: 2s
  - apply: {release: $second, groups: $shop, revertWindow: 1d}
  - deploy: {release: $second, targets: $shop}
  # The revert of the whole fleet needs no command.
  - deploy: {release: v1, targets: $shop}
  - expectPhase: {formats: [listing, login, order, review, task], phase: pending}
  - deploy: {release: $second, targets: $shop}
  # A window that is short enough to wait for could end before the revert on a slow machine.
  - promote: {formats: [listing, login, order, review, task]}
  - waitForPhase: {formats: [listing, login, order, review, task], phase: stable}
  - apply: {release: $third, groups: $shop, revertWindow: 1s}
  - deploy: {release: $third, targets: $shop}
  - waitForPhase: {formats: [listing, order], version: 3, phase: stable}
  # A job type with its own queue is added and removed.
  - load: {release: v3, datasets: [submitted-listings]}
  - apply: {release: v3, groups: [moderation], revertWindow: 1d}
  - deploy: {release: v3, targets: moderation}
  - stop: moderation
  - drain: {release: v3, datasets: [submitted-listings]}
  - removeQueue: {format: listing, queue: submitted-listings}
  - stage: verification
  - stop: $shop
  - drain: {release: v3}
  - verify: {release: v3, threads: $bulkThreads}

# On two cores, class loading dominates a first connection.
expectedMaximums:
  revertMillis/0: 25000

expectedMinimums:
  revertMillis/1: 0 # Both reverted processes were admitted.
