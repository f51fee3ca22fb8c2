# 2,100 sessions with 50 joins and 50 exits a second, while further processes die by SIGKILL. Old
# builds try to join at the instant of each step.
extends: [common/light-fleet.yaml]

jvmOptions: [-XX:+UseG1GC, -XX:ActiveProcessorCount=4, -Xms128m]

fleet:
  churning: {processes: 4, sessionsPerProcess: 525, churnPerSecond: 50}
  crashing:
    processes: 3
    sessionsPerProcess: 5
    jvmOptions: [-XX:+UseSerialGC, -XX:TieredStopAtLevel=1]
    traffic:
      - {dataset: listings, operation: table_write, ratePerSecond: $writesPerSecond}
      - {dataset: orders, operation: consume, ratePerSecond: $messagesPerSecond}
  old:
    processes: 2
    joinDuration: 100ms
    jvmOptions: [-XX:+UseSerialGC, -XX:TieredStopAtLevel=1]

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1}
  - join: old
  - stage: change
  - start: {formats: $formats, version: 2, holds: [before_expand]}
  - deploy: {targets: [web, worker, churning, crashing], release: v1-v2}
  - during:
      loop:
        - kill: any:crashing
        - restart: {targets: previous}
      actions:
        # An old build that is admitted cancels the proposal; the next one finds a gap.
        - during:
            loop:
              - join: any:old
              - sleepAtMost: 400ms
            actions:
              - promote: {formats: $formats}
              - waitForPhase: {formats: $formats, phase: expanded}
        - during:
            loop:
              - join: old
              - sleepAtMost: 20ms
            actions:
              - waitForPhase: {formats: $formats, phase: migrated}
              - sleep: 3s
              - contract: {formats: $formats}
              - waitForPhase: {formats: $formats, phase: stable}
  - stage: verification
  - stop: applications
  - drain: {release: v2}
  - verify: {release: v2, threads: $bulkThreads}

expectedMinimums:
  sessionCount: 2100
  faultCount: 2
