extends: [../rolling-upgrade.yaml, ../common/two-cores.yaml]

variables:
  recordsPerSecond: 1

data:
  records: {listings: 10000}
