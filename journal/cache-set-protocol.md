# Ordering cache-only writes

[cache-write-order.md](cache-write-order.md) replaces the read rule and the counting of replicas below. The tokens remain.

## Problem

A delayed `set` must not undo a later acknowledged `set` or `delete`, with no leader and no clock. The
load is 250,000 sets a second with Zipf 1.1 keys, so the hottest key gets about 25,000 a second: five
writes within one round trip of 0.2 ms.

## Options

The first three were rejected by reasoning, before any was built.

1. **Revoke tokens on a majority, then fill.** Always two round trips. Each revocation invalidates
   the tokens of the other writers in flight, so the hottest key would almost never complete a write.
2. **Wall-clock revisions, last writer wins.** At most two rounds. Counterexample: A is on replicas 1
   and 2 with its copy to 3 delayed; 2 restarts; B, from a slower clock, is accepted on 2 and 3; A's
   copy overwrites B on 3; a read hits A on 1 and 3.
3. **Lamport revisions, where "the replica holds something higher" counts as applied.** The same
   counterexample with a low revision in place of the slow clock: higher does not imply concurrent.
4. **Tokens from earlier replies (chosen).** The first round presents the last token that the client
   received from the replica, for any key. It is valid unless this key changed since, so a cold key
   takes one round. Two rules keep a hot key live:
   - An applied write revokes only the tokens from before its `set` began (`first_counter`), not all
     tokens, so writers in their second round do not invalidate each other.
   - A write counts as applied if the replica holds a higher one whose token was issued after this
     `set` began. That token proves that the two calls overlapped.

   Safety rests on tokens alone. The order only makes replicas converge.

## Read rule

Taking the highest entry of a majority would avoid misses on a key that is being written. It was
rejected: a restarted replica can accept a low order, and the read would then pick a replaced value.

## Storage

The plan was Caffeine. The replica needs a lock per operation anyway, to make the fence check, the
token check and the counts by version atomic. Caffeine's admission policy can also reject a login
that was just acknowledged. So the replica has 512 locked segments with second-chance eviction.

Each segment was first a `LinkedHashMap`: seven objects and about 240 bytes of overhead per entry.
While 5 million entries loaded, the three nodes' CPU use rose from 1 to 6 cores, which pointed to the
collector marking 35 million objects per node. Entries now lie in byte chunks with a 70-byte header
and a primitive hash index.

## Wrong guess: a majority is enough

The first version started the next round as soon as two replicas had refused a token. The third had
not replied yet, so it got the old token again and never stored the entry. Fault-free scenario runs
showed misses of acknowledged logins (2 of 3 runs), and so did the test that pauses one replica.
Sending the third copy after the acknowledgement is unsafe: it could follow a `delete` there, and form
a majority with a replica that the `delete` has not reached. Now a refused round waits up to 10 ms
for every token, and a reader whose two replies disagree twice in the same way waits for the third.

## Counting replicas across rounds

Requiring a majority within one round made writers of a hot key overtake each other. Replicas that
applied the write in any round now count. Simulated, with 1,000 sets a second on one key and message
delays of up to 30 ms (p50, p99, maximum): 96, 198 and 307 ms before; 83, 161 and 213 ms after. The
same change stops waiting for a unanimous round after round 2 instead of round 3.

## Wrong guess: the frame encoder

Protobuf's direct-buffer encoder was 11% of a client's CPU samples at 100,000 sets a second. Encoding
into an array and copying gained little in a micro-benchmark (91-128 ns against 131-206 ns for a
321-byte request) and was six times slower for a 250 KB payload, so the direct encoder stays.
