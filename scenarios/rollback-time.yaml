# The time of a rollback from MIGRATED, with about 1% of the marketplace's rows written since the switch.
extends: [marketplace.yaml]

topology:
  table: {jvmOptions: [-Xmx3g]}
  queue: {jvmOptions: [-Xmx1500m]}
  cache: {jvmOptions: [-Xmx1500m, -XX:MaxDirectMemorySize=5g]}

data:
  zipfExponent: 0

fleet:
  web:
    jvmOptions: [-Xmx1500m]
    traffic:
      - {dataset: listings, operation: table_write, ratePerSecond: 5000}
      - {dataset: logins, operation: cache_write, ratePerSecond: 1000}
      - {dataset: orders, operation: enqueue, ratePerSecond: 700}
  old: {joinDuration: 200ms}

timeline:
  - load: {release: v1, threads: $bulkThreads, jvmOptions: [-Xmx4g]}
  - deploy: {targets: old, release: v1}
  - deploy: {targets: converter, release: v1-v2}
  # The traffic starts after the staging, so that its duration decides the share of new rows.
  - start: {formats: [listing, order], version: 2}
  - start: {formats: [login], version: 2, holds: [before_backfill]}
  - waitForPhase: {formats: [listing, order], phase: migrated, timeout: 30m}
  - deploy: {targets: [web, worker], release: v1-v2}
  - stage: change
  - sleep: 61s
  - rollback: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: rolled_back}
  - join: old
  - stage: verification
  - stop: applications
  - verify: {release: v1, threads: $bulkThreads, datasets: [listings, logins], jvmOptions: [-Xmx4g]}

expectedMinimums:
  changes/0/convertedRecordCount: 30300000
