# What a revert window costs. The baseline is the old build, and the phase ROLLOUT is the new build in
# its window, where every write and read of a listing runs a lossy converter. Deployments are not measured.
extends: [common/light-fleet.yaml]

variables:
  oldRelease: v2
  newRelease: v2-v3
  readsPerSecond: 5000
  writesPerSecond: 1500
  messagesPerSecond: 200

timeline:
  - load: {release: $oldRelease, threads: $bulkThreads}
  - deploy: {release: $oldRelease}
  - sleep: 45s
  - stage: baseline
  - sleep: 45s
  - stage: setup
  - apply: {release: $newRelease, groups: [web, worker], revertWindow: 1d}
  - deploy: {release: $newRelease}
  - sleep: 45s
  - stage: change
  - sleep: 45s
  - stage: verification
  - stop: applications
  - drain: {release: $newRelease}
  - verify: {release: $newRelease, threads: $bulkThreads}
