# States of release 0.2.0 that a later release cannot interpret

## Problem

Three known issues concerned only a change that 0.2.0 had begun and that was unfinished at the upgrade. Each had a test that was expected to fail.

| State | What 0.2.0 did not store | Effect |
|---|---|---|
| An added `numeric(8,2)` column | Whether 5.00 was written, or derived as 5 | After a rollback the number stopped following its source |
| A cast that depends on the time zone, in a column change that builds use | The zone of the backfill and of each writer | Each write converted in its session's zone |
| A staged copy that has frozen outbox entries | Nothing | The follow-ups waited for the contract |

## Options

| Option | Result |
|---|---|
| Take 5.00 for 5 in every rollback | Rejected: the built-in stores do return the written scale, and a put has no mark there either. They would lose it |
| Fix the trigger's time zone | Rejected: a guess, and wrong where all sessions share another zone |
| Refuse in the schema's migration | Rejected. The coordinator has written its own log by then, so 0.2.0 refuses its directory, and neither release can end the change |
| Refuse before a node's first write | Chosen for the first two |
| Discard the staged copy | Chosen for the third: the originals are intact, so it is a migration |

Every durable node whose directory has `raft/transfers` and lacks `raft/origin`, which 0.3.0 added, asks the external stores first
(`StoreProvider.checkUpgrade`). So a built-in queue beside a PostgreSQL table also stays readable for 0.2.0. The check is narrow: it needs a row in the
new version, or builds that use the columns. A column change that no build uses yet still starts again by itself.

## Cost

The first start after an upgrade from 0.2.0 or 0.1.0 needs the database. A node that cannot read the database's secret skips the check.

## What remains

A change that 0.2.0 began, and that 0.3.0 has already continued, is not refused. For padded numbers, nothing in schema 14 tells it from a change that 0.3.0
began, so the check would refuse correct data of the latest release. The cast could be found, but only if every upgrade from 0.3.0 needed the database before
its first node starts, for a state that has been converting wrongly all along.
