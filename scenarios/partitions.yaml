# Each kind of partition begins before expand, before switch and before contract, and must block the
# step. A rollback then resets the change for the next kind. Mutual TLS is on.
extends: [common/light-fleet.yaml]

jvmOptions: [-XX:+UseG1GC, -XX:ActiveProcessorCount=4, -Xms128m]

variables:
  # Longer than the session timeout, so that silence alone would have evicted the other side.
  partitionDuration: 7s
  partitions:
    - partition: {from: [leader, table-1, queue-1, cache-1, web-1], to: all}
    - partition: {from: [web-1, table-2], to: coordinator, oneWay: true}
    - partition: {from: applications, to: coordinator}
    - partition: {from: applications, to: stores}
    - partition: {from: [table-1, queue-2], to: [table, queue]}
    - partition: {from: web-2, to: all, reject: true}

topology:
  network: namespaces
  sessionTimeout: 5s

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1-v2}
  - stage: change
  - repeat:
      values: $partitions
      actions:
        - partition: $partition
        - start: {formats: $formats, version: 2, holds: [before_switch]}
        - expectPhase: {formats: $formats, phase: pending, after: $partitionDuration}
        - heal: {}
        - waitForPhase: {formats: $formats, phase: expanded}
        - partition: $partition
        - promote: {formats: $formats}
        - expectPhase: {formats: $formats, phase: expanded, after: $partitionDuration}
        - heal: {}
        - waitForPhase: {formats: $formats, phase: migrated}
        - partition: $partition
        - contract: {formats: $formats}
        - expectPhase: {formats: $formats, phase: migrated, after: $partitionDuration}
        - rollback: {formats: $formats}
        - heal: {}
        - waitForPhase: {formats: $formats, phase: rolled_back}
  - start: {formats: $formats, version: 2}
  - waitForPhase: {formats: $formats, phase: migrated}
  - partition: {from: worker-1, to: all}
  - contract: {formats: $formats}
  - expectPhase: {formats: $formats, phase: migrated, after: $partitionDuration}
  - heal: {}
  - waitForPhase: {formats: $formats, phase: stable}
  - stage: verification
  - stop: applications
  - drain: {release: v2}
  - verify: {release: v2, threads: $bulkThreads}

expectedMinimums:
  faultCount: 19
