# The marketplace's change with a rollout of two minutes, in which the converter stages the old records.
extends: [marketplace.yaml]

variables:
  rolloutPause: 12s

timeline:
  - load: {release: v1, threads: $bulkThreads, jvmOptions: [-Xmx3g]}
  - deploy: {release: v1}
  - sleep: $windowDuration
  - stage: baseline
  - sleep: $baselineDuration
  - stage: change
  - start: {formats: $formats, version: 2}
  - repeat:
      values: [{target: converter}, {target: web-1}, {target: web-2}, {target: web-3}, {target: worker-1}]
      actions:
        - deploy: {targets: $target, release: v1-v2}
        - sleep: $rolloutPause
  - deploy: {targets: worker-2, release: v1-v2}
  - during:
      actions: [waitForPhase: {formats: $formats, phase: migrated, timeout: 30m}]
      loop: [pairedWindow: {formats: $formats}]
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - sleep: $windowDuration
  - stage: verification
  - stop: applications
  - drain: {release: v2, concurrency: 4096, jvmOptions: [-Xmx3g]}
  - verify: {release: v2, threads: $bulkThreads, jvmOptions: [-Xmx3g]}
