# Faults that the seed selects follow each other during upgrades and rollbacks of a lossy change.
extends: [common/light-fleet.yaml]

jvmOptions: [-XX:+UseG1GC, -XX:TieredStopAtLevel=1, -XX:ActiveProcessorCount=4, -Xms128m]

variables:
  formats: [listing, order]
  rollbackCount: 3
  movedNodes: [table, queue]
  drainedNodes: ["any:table", "any:queue"]
  faults:
    - choose:
        - - kill: [any:coordinator, any:stores, any:applications]
          - sleepAtMost: 2s
          - restart: {targets: previous}
        - - kill: leader
          - sleepAtMost: 2s
          - restart: {targets: previous}
        - - pause: any:all
          - sleepAtMost: 7s
          - resume: previous
        - - choose:
              - [partition: {from: "any:all", to: all}]
              - [partition: {from: "any:all", to: all, oneWay: true}]
              - [partition: {from: "any:all", to: all, reject: true}]
              - [partition: {from: [leader, "any:table", "any:queue", "any:cache"], to: all}]
          - sleepAtMost: 7s
          - heal: {}
        - - jumpClock: {targets: [any:coordinator, any:stores], by: 2h}
          - jumpClock: {targets: [any:coordinator, any:stores], by: 2h, backward: true}
        - - kill: [any:coordinator, any:stores]
          - restart: {targets: previous, disk: empty}
        - - pause: [any:coordinator, any:stores]
          - saveDisk: previous
          - resume: previous
          - sleep: 2s
          - kill: previous
          - restart: {targets: previous, disk: old}
        # The moves back to the node continue during the next faults.
        - - drainNodes: $drainedNodes
          - sleepAtMost: 2s
          - choose:
              - [kill: [any:coordinator, any:stores], sleepAtMost: 2s, restart: {targets: previous}]
              - [pause: [leader, "any:table", "any:queue"], sleepAtMost: 7s, resume: previous]
          - addNodes: $movedNodes
        - - kill: $drainedNodes
          - waitForRepair: previous
          - restart: {targets: previous}
    - sleep: 1s

topology:
  network: namespaces
  sessionTimeout: 5s
  repairDelay: 5s
  table: {addedNodes: 1}
  queue: {addedNodes: 1}

timeline:
  - addNodes: $movedNodes
  - load: {release: v2, threads: $bulkThreads}
  - deploy: {release: v2-v3}
  - stage: change
  - repeat:
      count: $rollbackCount
      actions:
        - during:
            loop: $faults
            actions:
              - sleepAtMost: 2s
              - start: {formats: $formats, version: 3}
              - waitForPhase: {formats: $formats, phase: migrating}
              - sleepAtMost: 5s
              - rollback: {formats: $formats}
              - waitForPhase: {formats: $formats, phase: rolled_back}
        - deploy: {targets: web-1, release: v2}
        - deploy: {targets: web-1, release: v2-v3}
  - during:
      loop: $faults
      actions:
        - start: {formats: $formats, version: 3}
        - waitForPhase: {formats: $formats, phase: migrated}
        - sleepAtMost: 5s
        - contract: {formats: $formats}
        - waitForPhase: {formats: $formats, phase: stable}
  - stage: verification
  - stop: applications
  - drain: {release: v3}
  - verify: {release: v3, threads: $bulkThreads}

expectedMinimums:
  faultCount: 4
