# Web and worker processes that use every operation at a moderate rate.
extends: [marketplace-cluster.yaml]

variables:
  readsPerSecond: 2000
  writesPerSecond: 500
  messagesPerSecond: 100
  deletesPerSecond: 10

data:
  records: {listings: 200000, logins: 50000, orders: 50000}

fleet:
  web:
    processes: 2
    sessionsPerProcess: 4
    warmup: 2s
    traffic:
      - {dataset: listings, operation: cached_read, ratePerSecond: $readsPerSecond}
      - {dataset: listings, operation: table_read, ratePerSecond: $writesPerSecond}
      - {dataset: listings, operation: table_write, ratePerSecond: $writesPerSecond}
      - {dataset: listings, operation: table_delete, ratePerSecond: $deletesPerSecond}
      - {dataset: logins, operation: cache_read, ratePerSecond: $readsPerSecond}
      - {dataset: logins, operation: cache_write, ratePerSecond: $writesPerSecond}
      - {dataset: logins, operation: cache_delete, ratePerSecond: $deletesPerSecond}
      - {dataset: orders, operation: enqueue, ratePerSecond: $messagesPerSecond}
  worker:
    processes: 2
    backfillThreadsPerProcess: 1
    traffic:
      - {dataset: orders, operation: consume, ratePerSecond: $messagesPerSecond}
