# The marketplace on PostgreSQL and two Redis primaries with replicas: group 1 behind Sentinel, and group 2
# behind an endpoint. The checker accepts no lost entry until the first unplanned failover.
extends: [postgres-redis.yaml]

variables:
  # The small variant has each kind of failover on one group only, and no outage before a crash.
  remainingFailovers:
    - failOver: {group: 1, kind: planned}
    - failOver: {group: 1, kind: pause}
    - failOver: {group: 1, kind: snapshot_restart}
    - kill: coordinator
    - sleep: 3s
    - restart: {targets: coordinator}
    - failOver: {group: 2, kind: crash} # Just after the outage.
    - failOver: {group: 2, kind: deposition}
    - failOver: {group: 1, kind: deposition}

topology:
  servers:
    redisCount: 0
    redisPrimaries: {groups: [sentinel, endpoint], formatsAllowedToMiss: [login]}

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1}
  - stage: baseline
  - sleep: $faultInterval
  - stage: change
  - pause: paused
  - start: {formats: $formats, version: 2}
  - throttle: {formats: [listing, login], recordsPerSecond: 20}
  - deploy: {targets: [web, worker], release: v1-v2}
  - waitForPhase: {formats: [listing, login], phase: migrating}
  - failOver: {group: 1, kind: planned}
  - failOver: {group: 2, kind: planned}
  - failOver: {group: 2, kind: planned} # A failback.
  - failOver: {group: 1, kind: crash}
  - failOver: {group: 2, kind: snapshot_restart}
  - failOver: {group: 2, kind: pause}
  - repeat: {count: 1, actions: $remainingFailovers}
  - kill: coordinator
  - sleep: 3s # Longer than a lease.
  - restart: {targets: coordinator}
  - throttle: {formats: [listing, login], recordsPerSecond: 0}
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
  faultCount: 19
