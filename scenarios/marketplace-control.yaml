# The marketplace's traffic with no change. If this fails, the machine's own drift exceeds the p99 limit.
extends: [marketplace.yaml]

timeline:
  - load: {release: v1, threads: $bulkThreads, jvmOptions: [-Xmx3g]}
  - deploy: {release: v1}
  - sleep: $windowDuration
  - stage: baseline
  - sleep: $baselineDuration
  - stage: change
  - sleep: $baselineDuration
  - stage: verification
  - stop: applications
