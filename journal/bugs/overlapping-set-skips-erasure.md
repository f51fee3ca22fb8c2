# Overlapping cache sets skipped an erasure

Found by an independent tester (a model) of the area "core". Case: `overlapping-set-skips-erasure`.

**How it showed.** Old code removed a card, and set another before that call had returned. New code read the second card with the first one's holder, for 199 of
200 keys.

**Cause.** The protocol takes the sets of one build to replace each other completely. So a batch sent only the last, two processes merged the same entry, and a
refused set ended with any later one of its build. An erasure is not replaced by a later set.

**Fix.** A combined set applies the values that it replaces, if the entry has erasure rules. A set whose merge erases a field becomes an exclusive writer before
it sends anything. If it then finds a later set of its build that still has those fields, and no other build has written since, none of its sends was chosen,
and it starts again.

**Cost.** A set that erases takes one more round trip and one more merge. A combined set of an entry with erasure rules takes one merge. Other sets pay nothing.

**What failed or was rejected.** Making every set of such an entry exclusive would serialize a hot key for a whole rollout. A writer version for erasing sets
would not order two that erase different fields. **Open:** while two builds contend for a key, it has a sequencer, which drops a pending set when the next one
of its build arrives. Keeping them makes each set merge all pending ones, and the client cannot tell before its announcement whether it erases.

**Tests.** `CacheErasureTest`.
