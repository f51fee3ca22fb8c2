# A Redis server that restarted before its peer's repair lost cache-only entries

- **Found by** independent testers (models), as the remainder of `redis-copy-never-completes`. Calls for such a key also failed while a third server was down.
- **Cause.** A server's bound for an absent key was the highest order of its slot. One later write of another key made a missed write look like a missed delete.
- **Fix.** Each slot records the order of the last 32 keys that were written, and the record outlives expiry and eviction. The shared bound rises only when a record
  is dropped. A server that is cut off drops none, so the proof lasts for 32 keys of the slot after its return: about 500,000 keys on average, and 100,000 in practically every slot.
  A slot of 0.2.0 starts with its highest order as that bound.
- **Lead settled.** A tombstone that expires on the lagging server leaves its record, so a later entry is still copied. A tombstone above the entry is a delete with an
  unknown outcome, which may take effect.
- **Rejected.** A record for every key: Redis expires keys without running a script, so only the coordinator could remove records, and they would grow without limit in its outage.
  Keeping expired entries for longer: it does not cover eviction.
- **Wrong conclusion.** This entry first held that no bounded fix exists beyond 32 keys, because the server must remember every key that it has removed since the missed write.
  It may instead remember the keys that it has missed: see [the write history](../redis-write-history.md).
- **Cost.** One more SHA-1 and a field of up to 992 bytes in each cache-only write; up to 17 MiB on each server.
- **Tests.** `RedisCacheTest.copiesEntryThatOnePeerHasJustMissed`, `reportsBoundBelowMissedWriteSoThatTwoServersCanAnswer`, `copiesNoEntryWhoseReplacementHasLeftHistory`,
  `keepsSlotOrderOfEarlierReleaseAsBound`. Three tests of the shared bound now write 33 other keys instead of one.
