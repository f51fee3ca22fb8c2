# The latency of healthy processes while a stale one sends as fast as the nodes respond. Windows
# with and without it alternate, so that a drift affects both alike.
extends: [common/light-fleet.yaml]

variables:
  readsPerSecond: 25000
  writesPerSecond: 5000
  messagesPerSecond: 700
  deletesPerSecond: 0
  windowDuration: 5s
  # The first refusals make the nodes recompile their request paths. `setup` leaves that window out.
  firstFloodStage: change

topology:
  sessionTimeout: 3s

data:
  records: {orders: 1000}

fleet:
  stale: {staleWritesPerSecond: 10000000}

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {targets: stale, release: v1}
  - deploy: {targets: [web, worker], release: v1-v2}
  - pause: stale
  - start: {formats: $formats, version: 2}
  - throttle: {formats: $formats, unthrottled: true}
  - waitForPhase: {formats: $formats, phase: migrated}
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - sleep: 15s
  - startStaleWrites: stale
  - stage: $firstFloodStage
  - resume: stale
  - sleep: $windowDuration
  - pause: stale
  - stage: setup
  - sleep: $windowDuration
  - repeat:
      count: 4
      actions:
        - stage: baseline
        - sleep: $windowDuration
        - stage: change
        - resume: stale
        - sleep: $windowDuration
        - pause: stale
        # The nodes still read what the stale process had sent.
        - stage: setup
        - sleep: 2s
  - resume: stale
  - stage: verification
  - stop: applications
  - drain: {release: v2}
  - verify: {release: v2, threads: $bulkThreads}

expectedMinimums:
  staleWriteAttemptCount: 100000

expectedMaximums:
  maxP99Ratio: 1.2
