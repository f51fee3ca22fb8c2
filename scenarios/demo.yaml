# The scenario of `phasegate demo`: three releases under load, with one node of each kind killed.
# One process of the first release is paused until after the contract, and the stores refuse its writes.
extends: [common/light-fleet.yaml, common/two-cores.yaml]

data:
  records: {listings: 30000, logins: 5000, orders: 3000}

fleet:
  web: {service: web, processes: 2}
  worker: {service: worker}
  paused:
    service: web
    staleWritesPerSecond: 100
    traffic:
      - {dataset: listings, operation: table_write, ratePerSecond: $writesPerSecond}

timeline:
  - load: {release: v1}
  - deploy: {release: v1}
  - stage: baseline
  - sleep: 4s
  - stage: change
  - pause: paused
  # The change waits until each process has the new codecs or is evicted.
  - start: {formats: $formats, version: 2, holds: [before_backfill]}
  - deploy: {targets: [web, worker], release: v1-v2, batchSize: 2}
  - waitForPhase: {formats: $formats, phase: migrating}
  - promote: {formats: $formats}
  - kill: [leader, table-1, queue-1, cache-1]
  - sleep: 2s
  - restart: {targets: previous}
  - waitForPhase: {formats: $formats, phase: migrated}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - expectRefused: v1
  - startStaleWrites: paused
  - resume: paused
  - deploy: {targets: [web, worker], release: v2}
  - stage: verification
  - stop: applications
  - drain: {release: v2}
  - verify: {release: v2}

expectedMinimums:
  faultCount: 5
  staleWriteAttemptCount: 1
