extends: [../rollback.yaml, ../common/two-cores.yaml]

variables:
  phaseDuration: 1s
  rolloutBatchSize: 3
  throttledRecordsPerSecond: 500

fleet:
  web: {processes: 2, warmup: 0s}
  worker: {backfillThreadsPerProcess: 1}
