# Two online backups are taken during a backfill. The first shows the effect on the traffic. Only the
# consumers and the backfill run during the second, so the cluster that is restored from it on empty
# disks must have every write, and apply each message once.
extends: [common/light-fleet.yaml]

variables:
  formats: [listing, login, order]
  # Slow enough that the backfill outlasts both backups.
  recordsPerSecond: 4000
  baselineDuration: 31s

data:
  records: {listings: 3000000, orders: 500000}

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1-v2}
  - stage: baseline
  - sleep: $baselineDuration
  - stage: change
  - start: {formats: $formats, version: 2, holds: [before_backfill]}
  - throttle: {formats: $formats, recordsPerSecond: $recordsPerSecond}
  - waitForPhase: {formats: $formats, phase: migrating}
  - promote: {formats: $formats}
  - sleep: 3s
  - backUp: {}
  - stop: web
  - backUp: {}
  - expectPhase: {formats: [listing], phase: migrating, after: 2s}
  - stop: applications
  - kill: [coordinator, stores]
  - restart: {targets: [coordinator, stores], disk: backup}
  - deploy: {release: v1-v2}
  - throttle: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: migrated}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - stage: verification
  - stop: applications
  - drain: {release: v2}
  - verify: {release: v2, threads: $bulkThreads}
