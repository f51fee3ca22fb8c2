extends: [../node-loss.yaml, ../common/two-cores.yaml]
benchmark: false

variables:
  recordsPerSecond: 5
  baselineDuration: 1s

topology:
  repairDelay: 5s

expectedMinimums:
  # Too little data for a rate.
  repairs/0/megabytesPerSecond: 0
  repairs/0/copiedBytes: 1
