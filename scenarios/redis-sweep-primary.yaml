# redis-sweep.yaml on one primary with a replica, behind Sentinel.
extends: [redis-sweep.yaml]

topology:
  servers:
    redisCount: 0
    redisPrimaries: {groups: [sentinel], formatsAllowedToMiss: [login]}
