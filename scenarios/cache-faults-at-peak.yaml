# Hits only cache nodes, so that no read through the cache waits for a failover of the table.
extends: [node-faults-at-peak.yaml]

variables:
  pausedNodes: [cache-1]
  killedNodes: [cache-2]
