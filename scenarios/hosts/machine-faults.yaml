# An upgrade and a rollback on about a dozen machines in zones a, b and c, while machines lose power,
# are replaced and are cut off. Inject each fault when host 0 prints that it waits for it. A slow disk
# or a skewed clock may be added at any time, because neither excuses an error.
extends: [../common/light-fleet.yaml]

jvmOptions: [-XX:+UseSerialGC, -Xmn64m]

topology:
  network: hosts
  table: {shards: 6}
  queue: {shards: 3, jvmOptions: [-Xmx1g]}
  cache: {jvmOptions: [-Xmx1g]}

variables:
  readsPerSecond: 600
  writesPerSecond: 150
  messagesPerSecond: 50

data:
  records: {listings: 300000, logins: 30000, orders: 30000}

fleet:
  web: {processes: 3, warmup: 10s}
  worker: {processes: 3}

timeline:
  - load: {release: v1, threads: 1}
  - deploy: {release: v1}
  - stage: baseline
  - sleep: 10s
  - stage: change
  - deploy: {release: v1-v2}

  # The upgrade: a zone partition before expand, and a power loss during the backfill.
  - partition: {from: "zone:c", to: all}
  - sleep: 3s
  - start: {formats: $formats, version: 2}
  - sleep: 15s
  - expectPhase: {formats: $formats, phase: pending}
  - throttle: {formats: [listing], recordsPerSecond: 1000}
  - heal: {}
  - waitForPhase: {formats: $formats, phase: migrating}
  - waitForMachineLoss: [table-2, queue-2, coordinator-2]
  - waitForMachineRecovery: previous
  - expectPhase: {formats: [listing], phase: migrating}
  - throttle: {formats: $formats, unthrottled: true}
  - waitForPhase: {formats: $formats, phase: migrated}

  # The rollback: a machine is replaced, and then another zone is cut off.
  - rollback: {formats: $formats}
  - throttle: {formats: [listing], recordsPerSecond: 1000}
  - waitForMachineLoss: table-3
  - waitForMachineRecovery: previous
  - partition: {from: "zone:b", to: all}
  - sleep: 15s
  - expectPhase: {formats: [listing], phase: rolling_back}
  - heal: {}
  - throttle: {formats: [listing], unthrottled: true}
  - waitForPhase: {formats: $formats, phase: rolled_back}
  - deploy: {release: v1}
  - stage: verification
  - stop: applications
  - drain: {release: v1}
  - verify: {release: v1, threads: 1}

expectedMinimums:
  faultCount: 6
