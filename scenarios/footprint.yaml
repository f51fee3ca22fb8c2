# A change on table nodes with one core and 2 GiB. docs/testing/module-benchmarks.md shows how to pin them.
extends: [common/marketplace-cluster.yaml]

jvmOptions: [-Xmx512m, -Xmn256m, -XX:+UseSerialGC]

topology:
  table:
    shards: 3
    memoryLimitMiB: 2048
    jvmOptions: [-XX:ActiveProcessorCount=1]
  queue: {nodes: 1, shards: 1}
  cache: {nodes: 1}

data:
  records: {listings: 1000000}

fleet:
  web:
    traffic:
      - {dataset: listings, operation: table_read, ratePerSecond: 100}
      - {dataset: listings, operation: table_write, ratePerSecond: 100}
  converter: {backfillThreadsPerProcess: 2}

timeline:
  - load: {release: v1, threads: 2}
  - deploy: {release: v1-v2}
  - stage: change
  - start: {formats: [listing], version: 2}
  - throttle: {formats: [listing], unthrottled: true}
  - waitForPhase: {formats: [listing], phase: migrated, timeout: 10m}
  - contract: {formats: [listing]}
  - waitForPhase: {formats: [listing], phase: stable}
  - stage: verification
  - stop: applications
  - verify: {release: v2, threads: 3, datasets: [listings]}
