extends: [../redis-groups.yaml, ../common/two-cores.yaml]

variables:
  faultInterval: 1s
  staleWriteDuration: 4s

fleet:
  paused: {staleWritesPerSecond: 300}

expectedMinimums:
  staleWriteAttemptCount: 100
