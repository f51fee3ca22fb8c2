extends: [../common/slow-nodes.yaml, ../common/two-cores.yaml]

benchmark: false

variables:
  cacheWritesPerSecond: 50
  tableWritesPerSecond: 20
  windowDuration: 1s
  downtime: 1s
  backfillRate: 5
  baselineDuration: 1s
  cacheRetention: 1h
  slowdowns:
    - slowDown: {targets: table-1, fault: cpu, duration: 4s}
    - slowDown: {targets: queue-1, fault: disk, duration: 4s}
    - slowDown: {targets: cache-1, fault: loss, duration: 4s}
    - slowDown: {targets: table-3, fault: delay, duration: 4s}

topology:
  table: {jvmOptions: []}
  queue: {jvmOptions: []}
  cache: {jvmOptions: []}

fleet:
  web: {sessionsPerProcess: 5, sendingSessionsPerProcess: 5, warmup: 2s, jvmOptions: []}
  worker: {sessionsPerProcess: 5, sendingSessionsPerProcess: 2, warmup: 1s}
  converter: {backfillThreadsPerProcess: 1, jvmOptions: []}

expectedMinimums:
  sessionCount: 10
  faultCount: 8
  faultLatencies/0/operationCount: 1
