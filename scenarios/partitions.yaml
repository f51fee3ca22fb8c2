# Each kind of partition begins before expand, switch and contract of its own change, and must
# block the step. Packets are dropped in network namespaces, and mutual TLS is on.
extends: [common/light-fleet.yaml]

variables:
  # Longer than the session timeout, so that silence alone would have evicted the other side.
  partitionDuration: 7s
  partitions:
    - changed: [listing]
      version: 2
      partition: {from: [leader, table-1, queue-1, cache-1, web-1], to: all}
    - changed: [login]
      version: 2
      partition: {from: [web-1, table-2], to: coordinator, oneWay: true}
    - changed: [order]
      version: 2
      partition: {from: applications, to: coordinator}
    - changed: [listing]
      version: 3
      partition: {from: applications, to: stores}
    - changed: [login]
      version: 3
      partition: {from: [table-1, queue-2], to: [table, queue]}
    - changed: [order]
      version: 3
      partition: {from: web-2, to: all, reject: true}

topology:
  network: namespaces
  sessionTimeout: 5s

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1-v2-v3}
  - stage: change
  - repeat:
      values: $partitions
      actions:
        - partition: $partition
        - start: {formats: $changed, version: $version, holds: [before_switch]}
        - expectPhase: {formats: $changed, phase: pending, after: $partitionDuration}
        - heal: {}
        - waitForPhase: {formats: $changed, phase: expanded}
        - partition: $partition
        - promote: {formats: $changed}
        - expectPhase: {formats: $changed, phase: expanded, after: $partitionDuration}
        - heal: {}
        - waitForPhase: {formats: $changed, phase: migrated}
        - partition: $partition
        - contract: {formats: $changed}
        - expectPhase: {formats: $changed, phase: migrated, after: $partitionDuration}
        - heal: {}
        - waitForPhase: {formats: $changed, phase: stable}
  - stage: verification
  - stop: applications
  - drain: {release: v3}
  - verify: {release: v3, threads: $bulkThreads}

expectedMinimums:
  faultCount: 18
