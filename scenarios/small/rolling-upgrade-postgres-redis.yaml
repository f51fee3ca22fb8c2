extends: [../rolling-upgrade-postgres-redis.yaml, ../common/two-cores.yaml]

variables:
  recordsPerSecond: 1

data:
  records: {listings: 10000}
