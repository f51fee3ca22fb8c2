# An upgrade through relays, of which one is killed and one is paused. Neither excuses an error. A
# table node that no relay reaches holds the change, although the coordinator hears every member.
extends: [common/light-fleet.yaml]

topology:
  network: namespaces
  relay: {nodes: 6, jvmOptions: [-Xmx512m]}
  batchInterval: 2ms

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1-v2}
  - stage: change
  - partition: {from: table-3, to: relay}
  - sleep: 2s
  - start: {formats: $formats, version: 2}
  - sleep: 5s
  - expectPhase: {formats: $formats, phase: pending}
  - heal: {}
  - waitForPhase: {formats: $formats, phase: migrating}
  - kill: relay-1
  - pause: relay-2
  - throttle: {formats: $formats, unthrottled: true}
  - waitForPhase: {formats: $formats, phase: migrated}
  - restart: {targets: relay-1}
  - resume: relay-2
  - contract: {formats: $formats}
  - waitForPhase: {formats: $formats, phase: stable}
  - stage: verification
  - stop: applications
  - drain: {release: v2}
  - verify: {release: v2, threads: $bulkThreads}

expectedMinimums:
  faultCount: 3
