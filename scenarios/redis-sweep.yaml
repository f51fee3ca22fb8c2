# Converts a million cache-only entries on one group of three Redis servers, under traffic on that cache.
extends: [common/marketplace-cluster.yaml]
benchmark: true

variables:
  entryCount: 1000000
  baselineDuration: 30s

topology:
  servers: {redisCount: 3}

data:
  records: {logins: $entryCount}

fleet:
  web:
    sessionsPerProcess: 4
    warmup: 5s
    traffic:
      - {dataset: logins, operation: cache_read, ratePerSecond: 4000}
      - {dataset: logins, operation: cache_write, ratePerSecond: 1000}
  converter:
    backfillThreadsPerProcess: 2

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1-v2}
  - stage: baseline
  - sleep: $baselineDuration
  - stage: change
  - start: {formats: [login], version: 2}
  - waitForPhase: {formats: [login], phase: migrated, timeout: 30m}
  - contract: {formats: [login]}
  - waitForPhase: {formats: [login], phase: stable}
  - stage: verification
  - stop: applications
  - verify: {release: v2, threads: $bulkThreads, sampleInterval: 10}
