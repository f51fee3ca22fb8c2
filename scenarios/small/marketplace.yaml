extends: [../marketplace.yaml, ../common/two-cores.yaml]
benchmark: false

variables:
  cacheWritesPerSecond: 50
  tableWritesPerSecond: 20
  windowDuration: 2s
  baselineDuration: 2s

topology:
  table: {jvmOptions: []}

fleet:
  web: {sessionsPerProcess: 20, sendingSessionsPerProcess: 5, warmup: 2s, jvmOptions: []}
  worker: {sessionsPerProcess: 30, sendingSessionsPerProcess: 2, warmup: 1s}
  converter: {backfillThreadsPerProcess: 1, jvmOptions: []}

expectedMinimums:
  sessionCount: 50
