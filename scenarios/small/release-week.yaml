extends: [../release-week.yaml, ../common/two-cores.yaml]
variables:
  revertWindow: 25s
  releaseInterval: 100ms
  baselineDuration: 1s
  shop: [web, worker]
data:
  records: {reviews: 1000, submitted-listings: 100}
timeline:
  - apply: {release: v1, groups: $shop, revertWindow: $revertWindow}
  - load: {release: v1, threads: $bulkThreads, datasets: $shopDatasets}
  - deploy: {release: v1, targets: $shop}
  - stage: baseline
  - sleep: $baselineDuration
  - stage: change
  - repeat:
      values:
        - {release: v1-v2, groups: [worker]}
        - {release: $second, groups: [web, worker]}
      actions:
        - apply: {release: $release, groups: $groups, revertWindow: $revertWindow}
        - deploy: {release: $release, targets: $groups}
        - sleep: $releaseInterval
  # The revert of the whole fleet needs no command.
  - deploy: {release: v1, targets: $shop}
  - expectPhase: {formats: $formats, phase: pending}
  - repeat:
      values:
        - {release: $second, groups: [web, worker]}
      actions:
        - apply: {release: $release, groups: $groups, revertWindow: $revertWindow}
        - deploy: {release: $release, targets: $groups}
        - sleep: $releaseInterval
  - load: {release: $second, datasets: [submitted-listings]}
  - repeat:
      values:
        - {release: $second, groups: [moderation]}
      actions:
        - apply: {release: $release, groups: $groups, revertWindow: $revertWindow}
        - deploy: {release: $release, targets: $groups}
        - sleep: $releaseInterval
  - stop: moderation
  - waitForPhase: {formats: [listing, login, order, review], phase: stable}
  - stage: verification
  - stop: $shop
  - drain: {release: $second}
  - verify: {release: $second, threads: $bulkThreads}
# On two cores, class loading dominates a first connection.
expectedMaximums:
  revertMillis/0: 25000
