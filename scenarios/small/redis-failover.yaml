extends: [../redis-failover.yaml, ../common/two-cores.yaml]

variables:
  faultInterval: 1s
  staleWriteDuration: 4s
  remainingFailovers:
    - failOver: {group: 1, kind: deposition}

fleet:
  paused: {staleWritesPerSecond: 300}

expectedMinimums:
  faultCount: 11
  staleWriteAttemptCount: 100
