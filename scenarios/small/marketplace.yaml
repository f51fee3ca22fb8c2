extends: [../marketplace.yaml, ../common/two-cores.yaml]

variables:
  cacheWritesPerSecond: 50
  tableWritesPerSecond: 20
  windowDuration: 2s

fleet:
  web: {sessionsPerProcess: 20, sendingSessionsPerProcess: 5, warmup: 2s}
  worker: {sessionsPerProcess: 30, sendingSessionsPerProcess: 2, warmup: 1s}
  converter: {backfillThreadsPerProcess: 1, jvmOptions: []}

expectedMinimums:
  sessionCount: 50
