# The full size on 250 machines: 2,100 processes, 250,000 cache writes/s, 30 million messages and 4 billion rows.
# One change, with a paused process, churn, a coordinator failover and a checksum of every row and message.
extends: [../common/shared-machines.yaml]

variables:
  rolloutBatchSize: 189 # Three on each application machine.
  rowCount: 4000000000
  cacheEntryCount: 6000000
  messageCount: 30000000
  cacheWritesPerSecond: 250000
  readsPerSecond: 10000
  tableWritesPerSecond: 5000
  messagesPerSecond: 700
  churnPerSecond: 50
  adaptiveConversion:
    - waitForPhase: {formats: $formats, phase: migrated, timeout: 20m}
  throttling: []
  conversionFaults: []
  secondChange: []
  finalRelease: v1-v2

topology:
  table: {nodes: 144, shards: 288}
  queue: {nodes: 18, shards: 18}
  cache: {nodes: 54}
  relay: {nodes: 126}
  relayGroups: 6

fleet:
  web: {processes: 600}
  worker: {processes: 1500}
  converter: {processes: 90}

timeout: 90m
