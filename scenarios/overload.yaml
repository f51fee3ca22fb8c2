# Three times the marketplace's traffic, which is about twice what 32 cores sustain.
extends: [node-faults-at-peak.yaml]

variables:
  readsPerSecond: 150000
  cacheWritesPerSecond: 75000
  tableWritesPerSecond: 15000
  messagesPerSecond: 2100

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1}
  - stage: baseline
  - sleep: 15s
  - stage: verification
  - stop: applications
