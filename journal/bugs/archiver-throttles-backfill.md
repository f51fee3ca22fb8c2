# A WAL archiver throttled the backfill

Found by an independent tester (a model). Case: `wal-archiver-throttles-backfill`.

**How it showed.** With `pg_receivewal` connected, a column's backfill ran at 1,100 rows a second. And a round of over 5 s forgot a real lag.

**Causes.** The query took every row of `pg_stat_replication` for a standby, but an archiver replays nothing, so its `replay_lag` grows for as long as it is connected.
The budget took a window without a report for one without lag, and five such windows for the end of the backfill.

**Fix.** Only physical receivers that report a replay position count. Unlike `list_standbys`, the query keeps a standby that is catching up, which lags most. A logical consumer is ignored, because a connector may confirm only once a minute.
A node's budget does not rise after a lag until the next report, and a call in progress postpones the reset.

Counting each window of a long call as active was rejected: the budget would grow in every window, although the call keeps the pace with which it began.

**Tests.** `BackfillTest.reportsNoLagOfReceiverThatReplaysNothing`, `AdaptiveBudgetTest.remembersLagDuringLongBatch` and `slowsOnlyTheShardsOfANodeThatLags`.
