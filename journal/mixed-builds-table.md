# Two builds on a hot row

## Problem

In the rollout of `marketplace`, the p99 of `put` went from 11 ms to between 70 and 126, and a redeployment of the same build reached only 13. With warm JVMs it was still 16.6 against 10.4.
The new build does not know that its `up` converter is lossless, so each of its puts reads the row. The old build's puts are blind. The leader ran the two kinds in turns
([client-hot-keys](client-hot-keys.md)), and each turn lasted until its commit. The hottest row has 11% of the writes, so its puts waited for up to two further commits.

## No read, where a proof allows it

`addVersion` executes both converters symbolically, and treats `up` as lossless if the round trip returns every component. It accepts only straight-line code that copies record
components and constants, and only with the codec that stores every component exactly. That covers renaming, nesting and adding fields. By itself, switched in 1 s windows of one
run of a mixed fleet, it lowered the p99 of `put` by 31 ±16%. It also removes 5,000 reads a second until the contract.

The first version turned a proof into a declaration, which is enforced on every record. An independent test found that wrong: after a hotfix of `down`, a value merged with the
residual of the faulty build does not survive the round trip, and its row could no longer be updated. The proof now only removes the read.

| Alternative | Why not |
|---|---|
| Infer it from the generated samples | Unsound: a converter that loses one rare value passes. The samples are only a second condition, against a class file that differs from the loaded class |
| Write blindly, get the replaced row back, and repair it | Readers would see the hidden field missing in between, and a crash would lose it |
| A bytecode library | The parser has 100 lines and ignores the class file's version. A library would refuse the classes of a newer JDK, and silently lose the proof |

## A predicted read, for every other change

A converter that removes a field needs the read. Three changes keep the two builds from waiting for each other's commits:

- A reservation ends when its write is *queued*. The log keeps the order, so the next blind put can join the same entry.
- A merging put reads what the row will hold after the queued writes. The leader computes that with the functions that apply them, and returns a SHA-256 digest of it. The commit succeeds only if the row then has
  that envelope, or the same hidden fields. A wrong prediction, after a failover or a reordering under overload, is a conflict. Update functions still see only committed data.
- For the same reason, that read needs no confirmation of the leader's term. A failure is confirmed, so a deposed leader cannot refuse a put.

A blind put waits at most 5 ms for the first attempt of a merging put, because a JVM that has just started takes 0.5 to 1 ms for each merge (63 us once compiled) and must not delay the warm ones.
Merging puts of different versions no longer start together, since their digests differ.

`MixedBuildsTest` has 10 processes of each build, 500 puts a second on one row, followers 4 ms away, and a hidden field that every put changes. Longest put, in simulated ms:

| | Old build alone | New build alone | Mixed: old, new |
|---|---|---|---|
| Turns until the commit | 18.0 | 22.4 | 43.5, 32.3 |
| Predicted reads | 17.9 | 17.7 | 17.1, 17.6 |

The three changes were not measured separately. The same test checks both hidden fields of every read in revision order while writers and nodes pause. With the comparison of the digest removed, 4 of its 7 cases fail.

With real processes (local, one run, 3,000 puts a second on Zipf keys, the lossy change of `listing`, warm JVMs) the p99 was 6.0 ms before the change, 7.6 with both builds, and 6.7 after the switch.
The mixed figure is 1.27 times the steady baseline, so it can still miss the limit.

| Rejected without building | Why |
|---|---|
| Only the earlier release | A merging put would still wait for the blind puts' commit before its read: about two commits |
| Order a losing put before the winner, and add only its residual | A read in between has seen the winner without that residual, which is not linearizable |
| Merge on the store | It has no converters, and hidden fields can depend on the value |
| Skip the 4 ms pacing for a commit that follows a read | It would double the entries and fsyncs for as long as the old version is live |

## What remains

- A put of a lossy change has one more round trip than the baseline until the contract.
- If the new build's residual depends on fields of the old version, the old build's put first fails as a blind write, which costs a whole commit. The client could remember that and read first.
- PostgreSQL has neither reservations nor predictions.
