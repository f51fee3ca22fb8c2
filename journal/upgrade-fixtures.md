# Testing the upgrade from 0.1.0

## Problem

Data of 0.1.0 must open whole. Only a table directory and the PostgreSQL schema had a test. Nothing covered the
coordinator's log, which today's state machine replays, or residuals, leases and markers written by the old client.

## Options

| Option | Result |
|---|---|
| Build 0.1.0 in the test | Needs the git history, and 40 s |
| Write the old formats with today's code | Tests a belief about the old formats |
| Commit archives written by 0.1.0, with their generator | Chosen: 560 KB in three archives |

| Archive | What it adds |
|---|---|
| `stopped` | One node of each kind after SIGTERM: RocksDB files and converted pages |
| `killed` | Three replicas after SIGKILL: everything is replayed from the Raft logs |
| `postgres` | A SQL dump with adopted column tables, and a coordinator snapshot |

The first archives had no coordinator snapshot, which needs 50,000 entries, and few pages, which need 4 KiB of neighbouring
rows. The generator now lowers that one constant for `postgres`, and pads the rows.

## Findings

Every value, revision, admission and effect was right, also where a step's key differs after the upgrade. Two faults
appeared that have nothing to do with old data:

- `quarantine repair` failed with `STALE_EPOCH` while another format's step had raised the fence. It now waits for that step.
- With no backfill worker of the new build, which is the default, `can-deploy` passed a build whose reads failed. It now refuses.
  Refusing also while a worker's check runs was rejected: a refused write counts as a failure too, and a check can take a day.

Three comparisons with 0.1.0 were run once, and are not tests:

| Comparison | Result |
|---|---|
| 500 generated JSON types and 41 Protobuf types | Each accepted type has its old fingerprint. 866 envelopes written by 0.1.0 read and convert to the same values. 64 types are refused now or were then; 0.1.0 had completed a history for 2 of them. |
| The old tutorial, as source and as classes, on twelve nodes upgraded at MIGRATED | The same output |
| Three Redis servers that keep running through the upgrade | Entries stay readable, and are replaced, invalidated and converted |

## Release 0.3.0

The same three archives exist for bd97487d. The first `postgres` run failed: `MIGRATED` was `MIGRATING`. That release records the change time
of a file to tell a directory from its copy, so every extracted node counted as restored, and the test opened a backup instead of an upgrade.
The generator now leaves that record out.

The second run stalled. The writer had announced itself in `announced_sessions` after its coordinator stopped, and the new leader read that row only
after the test's `evict`, because the restored dump first needs a recovery. A process that is heard after its eviction blocks changes again, as it must.
The dump now has no rows of unlogged tables.
