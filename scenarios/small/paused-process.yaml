extends: [../paused-process.yaml, ../common/two-cores.yaml]

variables:
  staleWriteDuration: 4s

fleet:
  paused: {staleWritesPerSecond: 300}

expectedMinimums:
  staleWriteAttemptCount: 100
