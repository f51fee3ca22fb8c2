# The marketplace's change driven only by `apply`, with a rollout of five minutes and a revert window of 1 s.
extends: [marketplace-staged.yaml]

variables:
  rolloutPause: 48s
  preparation:
    - apply: {release: $oldRelease, groups: [web, worker, converter], revertWindow: 1s}
    - load: {release: $oldRelease, threads: $bulkThreads, jvmOptions: $bulkOptions}
  announcement:
    - apply: {release: $changeRelease, groups: [web, worker, converter], revertWindow: 1s}
  contraction: []
