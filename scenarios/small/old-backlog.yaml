extends: [../old-backlog.yaml, ../common/two-cores.yaml]

variables:
  delayedMessages: 1000
  inFlightMessages: 500
  deadLetters: 200
  drainConcurrency: 200
  baselineDuration: 1s

data:
  records: {orders: 10000}

expectedMinimums:
  changes/0/convertedRecordCount: 8000
