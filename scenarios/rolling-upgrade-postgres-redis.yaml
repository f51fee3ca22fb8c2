# `rolling-upgrade` on PostgreSQL and three Redis servers, which both builds use at once.
extends: [rolling-upgrade.yaml]

variables:
  recordsPerSecond: 200
  hosts: [{nodes: coordinator-1}, {nodes: coordinator-2}, {nodes: coordinator-3}]

topology:
  servers:
    postgres: {settings: [max_connections=500, shared_buffers=512MB]}
    redisCount: 3

data:
  records: {listings: 200000, orders: 50000}
