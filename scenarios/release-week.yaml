# 25 releases whose only command is `apply`: canaries, reverts, a hotfix, a converter that fails on
# some reviews and its correction, a new job type that old workers cannot decode, and a removed one.
extends: [common/release-fleet.yaml]

variables:
  revertWindow: 60s
  releaseInterval: 2s
  shop: [canary, web, worker]

fleet:
  canary:
    service: web
    datasets: $shopDatasets
    backfillThreadsPerProcess: 1
    traffic:
      - {dataset: listings, operation: table_write, ratePerSecond: $messagesPerSecond}
      - {dataset: listings, operation: cached_read, ratePerSecond: $messagesPerSecond}
      - {dataset: tasks, operation: enqueue, ratePerSecond: $deletesPerSecond}

timeline:
  - apply: {release: v1, groups: $shop, revertWindow: $revertWindow}
  - load: {release: v1, threads: $bulkThreads, datasets: $shopDatasets}
  - deploy: {release: v1, targets: $shop}
  - stage: baseline
  - sleep: 30s
  - stage: change
  - repeat:
      values:
        - {release: v1-v2, groups: [canary]} # The new job type, and the failing converter.
        - {release: v1, groups: [canary]}
        - {release: $second, groups: [canary]} # The correction.
        - {release: $second, groups: [web]}
        - {release: $second, groups: [worker]}
      actions:
        - apply: {release: $release, groups: $groups, revertWindow: $revertWindow}
        - deploy: {release: $release, targets: $groups}
        - sleep: $releaseInterval
  # The revert of the whole fleet needs no command.
  - deploy: {release: v1, targets: $shop}
  - expectPhase: {formats: $formats, phase: pending}
  - repeat:
      values:
        - {release: v1, groups: [web]} # A hotfix of the previous build.
        - {release: $second, groups: [canary]}
        - {release: $second, groups: [web]}
        - {release: $second, groups: [worker]}
        - {release: $third, groups: [canary]} # Starts in the window of version 2.
        - {release: $second, groups: [canary]}
        - {release: $third, groups: [canary]}
        - {release: $third, groups: [web]}
        - {release: $third, groups: [worker]}
        - {release: $second, groups: [worker]} # Restarts only the window of version 3.
      actions:
        - apply: {release: $release, groups: $groups, revertWindow: $revertWindow}
        - deploy: {release: $release, targets: $groups}
        - sleep: $releaseInterval
  - waitForPhase: {formats: [listing, login, order, review, task], version: 2, phase: stable}
  - expectPhase: {formats: [listing, order], version: 3, phase: pending}
  - expectRefused: v1
  - repeat:
      values:
        - {release: $second, groups: [web]}
        - {release: $third, groups: [web]}
        - {release: $third, groups: [worker]}
      actions:
        - apply: {release: $release, groups: $groups, revertWindow: $revertWindow}
        - deploy: {release: $release, targets: $groups}
        - sleep: $releaseInterval
  - waitForPhase: {formats: [listing, order], version: 3, phase: stable}
  - load: {release: v3, datasets: [submitted-listings]}
  - repeat:
      values:
        - {release: v3, groups: [canary]} # The old codecs are deleted.
        - {release: $third, groups: [canary]}
        - {release: v3, groups: [canary, web]}
        - {release: v3, groups: [moderation]} # A job type with its own queue.
        - {release: v3, groups: [worker]}
      actions:
        - apply: {release: $release, groups: $groups, revertWindow: $revertWindow}
        - deploy: {release: $release, targets: $groups}
        - sleep: $releaseInterval
  - stop: moderation
  - drain: {release: v3, datasets: [submitted-listings]}
  - removeQueue: {format: listing, queue: submitted-listings}
  - stage: verification
  - stop: $shop
  - drain: {release: v3}
  - verify: {release: v3, threads: $bulkThreads}

expectedMaximums:
  revertMillis/0: 1000
