# A restarted Redis server never completed its copy, and entries were lost

- **Found by** an independent tester (a model), area "core". Case: `redis-copy-never-completes`.
- **Symptom.** If one peer lacked a key that it had once held, the copy repeated one page forever, and entries became misses.
- **Causes.** `fetch_entry` returned both results of a Lua function, and the second was read as a revision. Behind that, a server's bound
  for an absent key is shared by its slot, so the copier could not tell a missed write from a missed delete, and dropped the entry.
- **Fix.** The reply has one value. `EntryRepairer` gives a running server each entry that both peers hold and it lacks. The server may have
  applied a later write that has expired and is still on its way to a peer, so the peers first revoke the writes up to its bound.
- **Rejected.** Sending removals, as built-in replicas do: Redis expires keys without running a script. Counting only removable writes
  in the bound: one delete in the slot defeats it. Scanning with `list_entries`: it would reset every key's rank for eviction.
- **Remained.** A restart before the repair lost such an entry; see [redis-restart-before-repair.md](redis-restart-before-repair.md).
- **Cost.** One more `HINCRBY` in each cache-only write. While there are such writes, up to 100 script calls a second for each pair of servers.
- **Tests.** `RedisCacheTest.completesCopyAfterOnePeerMissedDelete`, `repairsMissedEntryAndRevokesWriteThatOnlyItsServerHadApplied`.
