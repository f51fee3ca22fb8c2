# The longest request under the marketplace's traffic while one node of each store is paused (the
# stage baseline) and after one is killed (the stage change).
extends: [marketplace.yaml]

data:
  records: {listings: 1000000, logins: 200000, orders: 100000}

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1}
  - sleep: 14s
  - stage: baseline
  - sleep: 1s
  - pause: [table-1, queue-1, cache-1]
  - sleep: 5s
  - resume: previous
  - sleep: 12s
  - stage: change
  - sleep: 1s
  - kill: [table-2, queue-2, cache-2]
  - sleep: 10s
  - stage: verification
  - stop: applications
