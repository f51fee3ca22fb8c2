# The week of releases on PostgreSQL and three Redis servers.
extends: [release-week.yaml]
topology:
  servers:
    postgres: {settings: [max_connections=500, shared_buffers=512MB]}
    redisCount: 3
