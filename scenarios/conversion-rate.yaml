# The cost of conversion: 30 million rows, with no foreground load and no throttle.
extends: [common/marketplace-cluster.yaml]

topology:
  table: {shards: 12, jvmOptions: [-Xmx4g]}

data:
  records: {listings: 30000000}

fleet:
  converter:
    backfillThreadsPerProcess: 16
    jvmOptions: [-Xmx3g]

timeline:
  - load: {release: v1, threads: 12, jvmOptions: [-Xmx3g]}
  - deploy: {release: v1-v2}
  - stage: change
  - start: {formats: [listing], version: 2}
  - waitForPhase: {formats: [listing], phase: migrated, timeout: 30m}
  - contract: {formats: [listing]}
  - waitForPhase: {formats: [listing], phase: stable}
  - stage: verification
  - stop: applications
  - verify: {release: v2, threads: 12, jvmOptions: [-Xmx3g]}

expectedMinimums:
  changes/0/convertedRecordCount: 30000000
