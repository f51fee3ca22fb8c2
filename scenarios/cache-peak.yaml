# 250,000 cache writes a second through a whole change.
extends: [common/marketplace-cluster.yaml]
benchmark: true

variables:
  writesPerSecond: 250000

topology:
  cache: {jvmOptions: [-Xmx4g, -XX:MaxDirectMemorySize=5g], options: {maxMebibytes: 4096}}

data:
  records: {logins: 5000000}

fleet:
  web:
    processes: 4
    sessionsPerProcess: 10
    warmup: 12s
    jvmOptions: [-Xmx3g]
    traffic:
      - {dataset: logins, operation: cache_write, ratePerSecond: $writesPerSecond}
      - {dataset: logins, operation: cache_read, ratePerSecond: 10000}
  converter:
    backfillThreadsPerProcess: 4
    jvmOptions: [-Xmx2g]

timeline:
  - load: {release: v1, threads: 8, jvmOptions: [-Xmx3g]}
  - deploy: {release: v1}
  - sleep: 5s
  - stage: baseline
  - sleep: 30s
  - stage: change
  - start: {formats: [login], version: 2}
  - deploy: {release: v1-v2, batchSize: 1}
  - waitForPhase: {formats: [login], phase: migrated, timeout: 10m}
  - contract: {formats: [login]}
  - waitForPhase: {formats: [login], phase: stable}
  - sleep: 12s
  - stage: verification
  - stop: applications
  - verify: {release: v2, threads: 8, jvmOptions: [-Xmx3g]}
