# postgres-redis.yaml on three groups of Redis servers. One server restarts during the rollback, and one
# of another group is lost during the second backfill.
extends: [postgres-redis.yaml]

topology:
  servers: {redisCount: 9}

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1}
  - stage: baseline
  - sleep: $faultInterval
  - stage: change
  - pause: paused
  - start: {formats: $formats, version: 2}
  - deploy: {targets: [web, worker], release: v1-v2}
  - waitForPhase: {formats: $formats, phase: migrated}
  - rollback: {formats: $formats}
  - restartServer: {name: redis-5, downtime: 1s}
  - waitForPhase: {formats: $formats, phase: rolled_back}
  - sleep: $faultInterval

  - start: {formats: $formats, version: 2}
  - throttle: {formats: [listing], recordsPerSecond: 500}
  - waitForPhase: {formats: [listing], phase: migrating}
  - sleep: $faultInterval
  - loseServer: {name: redis-7}
  - restartServer: {name: postgres, downtime: 1s}
  - throttle: {formats: [listing], recordsPerSecond: 0}
  - waitForPhase: {formats: $formats, phase: migrated}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - deploy: {targets: [web, worker], release: v2}
  - startStaleWrites: paused
  - resume: paused
  - sleep: $staleWriteDuration
  - stage: verification
  - stop: applications
  - drain: {release: v2}
  - verify: {release: v2, threads: $bulkThreads}

expectedMinimums:
  faultCount: 4
