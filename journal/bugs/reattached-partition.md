# An attached partition kept outdated new columns

Found by an independent tester (a model), as a lead in the area columns. Cases: none.

**How it showed.** A new build read the value from before an edit, or the column's default. The partition had been detached, edited and attached again, or was attached during the backfill.

**Cause.** The check for `ATTACH PARTITION` passed for every table with a partition root, so also for the leaves of a detached partitioned table. During the backfill there is no check:
its progress was kept by file, which a detached partition keeps, and it took only NULL for an unconverted value.

**Fix.** The check names the root. The progress of a partition includes the transactions that attached it and its ancestors, and its rows are compared with `up`.

Adding the check before the backfill was rejected. A partition that is detached with unconverted rows would keep it, and `ATTACH PARTITION` does not validate it.

**Cost.** The backfill of a partitioned table evaluates `up` for converted rows too. One that release 0.2.0 began scans its partitions again.

**Tests.** `ColumnLossTest.refusesEditOfDetachedPartitionThatHasPartitions`, `convertsPartitionThatIsAttachedDuringBackfill`.
