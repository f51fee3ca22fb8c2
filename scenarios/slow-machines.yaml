# Each kind of node in turn is slowed, then killed, at the marketplace's peak.
extends: [common/slow-nodes.yaml]

expectedMaximums:
  counters/evictedEntryMissCount: 800000 # About 5% of the cache-only reads.
