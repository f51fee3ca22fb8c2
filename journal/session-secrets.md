# Session secrets

**Problem.** Session IDs are public: `members` prints them and the probe port sends one to anybody. Any application could
deregister another member or confirm a round for it, so a step could pass a live process (P7).

| Option | Verdict |
|---|---|
| Accept a request only on the session's connection | A member reconnects after each leader change, so the first request of a connection is unchecked |
| A token in the replicated member record | Changes the snapshot. An evicted session and one that a shard admitted have no record, so either could be deregistered for good |
| The ID is a hash of a secret | Chosen. No state; one SHA-256 block per heartbeat, which was not measured |

The first version (bf0aaf4) left odd IDs unchecked, because release 0.1.0 generated only those. That exemption was removed
when the wire version rose, which refuses such members anyway.

`Environment.nextRandomLong` could not supply the secret. It is a `SplittableRandom`, and one visible output of that, such as
a request ID, reveals the others. `nextSecureRandomLong` is separate, so backoff jitter does not pay for it.

Delegated probes are numbered consecutively, so any application could report a refusal for one and have a member evicted. The leader
now accepts a report only on the connection to which it pushed the probe. A witness that reconnects meanwhile costs one more probe.

An application can still overwrite any record. Roles do not isolate applications from each other.
