# A hotfix of a converter that parses a text was admitted as the same converter

Found by an independent tester (a model) of the area "workflow". Case: `hotfix-of-parsing-converter`.

**How it showed.** `up` called `Status.valueOf` and had a wrong factor. Its hotfix was admitted after the switch, all 1,500 rows read right, and the contract swapped in the faulty staged copy.

**Cause.** `up` threw on all 32 samples, and two identities were equal if no known digest differed.

**Fix.** An identity also has the digest of each sample's round trip, which gives `up` the texts that `down` writes. If `up` accepts none of those either, the seal names the current builds,
and a shard discards a copy that another build has staged. The seal carries that, and not a request of the backfill, because a contract can follow the replacement at once.

Admission runs on every replica, so the round trips enter a pin only from cluster version 3 on. Before that, the leader compares them with those of the known builds, and logs no command of a
build that differs from all. A build sends them beside its identity: a coordinator of 0.4.0 would pin the unknown field of whichever build it lists first, and that order differs after a snapshot.
So the names of checks and the IDs of derived entries are unchanged too.

**Cost.** 260 bytes for each version of a capability and for each pin, and 128 more conversions in `addVersion`. A converter without any evidence stages twice if a build is replaced during its change.

**What failed or was rejected.** Treating identities without samples as different would refuse each release during such a change: 60 of the tests' 1,016 pairs have no sample in one direction.
Comparing bytecode misses the case, whose builds differ in a captured factor. Digests of real records would put users' data into the coordinator.

**Open.** Without any evidence the hotfix is still admitted. Records that were converted in place keep the faulty values, as reads show, and so does a staged copy if the hotfix keeps the build's name,
or before the finalization.

**Tests.** `ParsingConverterTest`.
