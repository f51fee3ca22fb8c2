# The scenario of `phasegate demo`: three releases under load, with one node of each kind killed.
extends: [common/light-fleet.yaml, common/two-cores.yaml]

data:
  records: {listings: 30000, logins: 5000, orders: 3000}

fleet:
  web: {service: web, processes: 2}
  worker: {service: worker}

timeline:
  - load: {release: v1}
  - deploy: {release: v1}
  - stage: baseline
  - sleep: 4s
  - stage: change
  # The change waits until no process lacks the new codecs.
  - start: {formats: $formats, version: 2, holds: [before_backfill]}
  - deploy: {release: v1-v2, batchSize: 2}
  - waitForPhase: {formats: $formats, phase: migrating}
  - promote: {formats: $formats}
  - kill: [leader, table-1, queue-1, cache-1]
  - sleep: 2s
  - restart: {targets: previous}
  - waitForPhase: {formats: $formats, phase: migrated}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - expectRefused: v1
  - deploy: {release: v2}
  - stage: verification
  - stop: applications
  - drain: {release: v2}
  - verify: {release: v2}

expectedMinimums:
  faultCount: 4
