# One change with no foreground load, like conversion-rate but short. Files that extend this one
# choose the records and the releases.
extends: [../conversion-rate.yaml]

variables:
  formats: [listing]
  datasets: [listings]
  oldRelease: v1
  changeRelease: v1-v2
  newRelease: v2
  newVersion: 2
  bulkThreads: 16
  bulkOptions: [-Xmx3g, -Xmn2g, -XX:+UseParallelGC]

data:
  records: {listings: $recordCount}

fleet:
  converter: {datasets: $datasets}

timeline:
  - load: {release: $oldRelease, datasets: $datasets, threads: $bulkThreads, jvmOptions: $bulkOptions}
  - deploy: {release: $changeRelease}
  - stage: change
  - start: {formats: $formats, version: $newVersion}
  - waitForPhase: {formats: $formats, phase: migrated, timeout: 30m}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - stage: verification
  - stop: applications
  - drain: {release: $newRelease, datasets: $datasets, concurrency: 8000, jvmOptions: $bulkOptions}
  - verify: {release: $newRelease, datasets: $datasets, threads: $bulkThreads, jvmOptions: $bulkOptions}

expectedMinimums:
  changes/0/convertedRecordCount: $recordCount
