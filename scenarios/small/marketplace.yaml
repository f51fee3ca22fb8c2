extends: [../marketplace.yaml, ../common/paired-windows.yaml, ../common/two-cores.yaml]
benchmark: false

variables:
  cacheWritesPerSecond: 50
  tableWritesPerSecond: 20
  windowDuration: 2s
  baselineDuration: 2s
  verification:
    - drain: {release: $newRelease, concurrency: 4096, jvmOptions: $bulkOptions}
    - verify: {release: $newRelease, threads: $bulkThreads, jvmOptions: $bulkOptions}

topology:
  table: {jvmOptions: []}

fleet:
  web: {sessionsPerProcess: 20, sendingSessionsPerProcess: 5, warmup: 2s, jvmOptions: []}
  worker: {sessionsPerProcess: 30, sendingSessionsPerProcess: 2, warmup: 1s}
  converter: {backfillThreadsPerProcess: 1, jvmOptions: []}

expectedMinimums:
  sessionCount: 50
