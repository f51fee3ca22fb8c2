# Messages that an old version cannot represent

## Problem

A producer whose `down` converter threw on a new enum constant got `CONVERSION_FAILED` until the old version was contracted.
With a revert window of a day, a new job type could not be shipped with the release that introduced it.

## Options

All but the last of each group were rejected by reasoning.

**Telling such a message from an ordinary one**

1. By its version alone: anything above the newest live version. This fails in a rollback, where convertible and inconvertible
   messages share a live version, and only the former may block it.
2. By a flag. After v1 to v2 to v3, a message that v2 represents and v1 does not is stored in v3. A rollback to v2 must convert it,
   and a rollback to v1 must stop at v2. A flag expresses only one of these.
3. Keeping it in its lowest version until that is the oldest live one. Then a version is written after its zero count, and the
   proofs of all later changes must wait for the first contract.
4. `Envelope.min_version` (chosen). Stores index records by version and residual versions, so a message in its `min_version` lists
   a marker among those. That needed no new key layout or column. The first marker was its own version, which a model test showed
   to be ambiguous: stores accept a residual of a record's own version.

**A version that a change skips**

1. Exempt for ever, since it is never expanded. The contract then lets the operator delete the only codec of an acknowledged message.
2. The exemption ends when the write version reaches or passes it (chosen). The message counts towards the contract of the live
   version below. A build whose converters skip it quarantines it in the check, before the expand.

The exemption ends at the switch, not at the expand: until then a counted message would block a rollback.

**Keeping it from old consumers**

1. Returning it to the ready messages, as for any unreadable message. Each old consumer would then receive in a loop, with one
   log entry or one scan of all such messages each time.
2. A waiting group (chosen). The first consumer that cannot decode it moves it there, so a delayed or retried message needs no other path.

**Removal**

Deleting a queue's state would restart its sequence below the tables' watermarks, and steps of new messages would be skipped as
settled. Deleting a format's state would let a leftover cache entry be decoded with another layout. So both keep a tombstone, from
which the next use restores them. The checks before a removal therefore need no barrier: a race only undoes the removal.

## Cost

A `down` converter that throws by mistake now delays messages instead of failing the enqueue. `status` shows them.
