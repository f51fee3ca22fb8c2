# The switch delay of 100 changes, with 2,100 sessions and 50 joins and exits a second. Each change
# waits for one old process, which is then replaced.
extends: [common/marketplace-cluster.yaml]

variables:
  changeCount: 100

data:
  records: {listings: 1000}

fleet:
  web:
    processes: 6
    sessionsPerProcess: 350
    sendingSessionsPerProcess: 35
    backfillThreadsPerProcess: 1
    churnPerSecond: 50
    warmup: 2s
    traffic:
      - {dataset: listings, operation: table_write, ratePerSecond: 200}
      - {dataset: listings, operation: cached_read, ratePerSecond: 1000}
  last:
    jvmOptions: [-XX:+UseSerialGC, -XX:TieredStopAtLevel=1]

timeline:
  - load: {release: {name: sequence, parameters: {minVersion: 1, maxVersion: 1}}}
  - deploy: {targets: last, release: {name: sequence, parameters: {minVersion: 1, maxVersion: 1}}}
  - deploy:
      targets: web
      release: {name: sequence, parameters: {minVersion: 1, maxVersion: $changeCount+1}}
  - stage: change
  - repeat:
      count: $changeCount
      actions:
        - start: {formats: [listing], version: $index+2}
        - deploy:
            targets: last
            release: {name: sequence, parameters: {minVersion: $index+1, maxVersion: $index+2}}
        - waitForPhase: {formats: [listing], phase: migrated}
        - contract: {formats: [listing]}
        - waitForPhase: {formats: [listing], phase: stable}
  - stage: verification
  - stop: applications
  - verify:
      release: {name: sequence, parameters: {minVersion: $changeCount+1, maxVersion: $changeCount+1}}

expectedMinimums:
  sessionCount: 2100
