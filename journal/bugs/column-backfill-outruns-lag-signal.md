# A column's backfill ended before a standby's lag slowed it

Found by an independent tester (a model). Case: `column-backfill-ignores-standby-lag`, which still failed after [the first fix](archiver-throttles-backfill.md).

**How it showed.** With no traffic and a standby that replayed nothing, four million rows were converted in under 30 s.

**Cause.** With no traffic the budget starts at 8, and the lag was first read after a round. Each report lowered the budget by a fifth. A round at that budget covers 8,192 pages, so the table was finished in a few rounds.

**Fix.** Every step of a SQL table reports the lag, so it is known before the first round. The budget of a round is at most 8 divided by the latest lag in seconds, and the signal lowers it further from there.

| Option | Result |
|---|---|
| End a round at the first high lag | Not enough by calculation: a fall from 8 by a fifth a second permits 40 seconds of one worker |
| Start at 0.5 also without traffic | Rejected. Every change without a lag would need 7 s to reach the full budget |
| Fall to 0.5 at any lag above 1 s | Rejected. With a standby that is the bottleneck, the budget would oscillate between its extremes |

**Cost.** One more query for each step that visits no pages.

**Tests.** `ColumnBackfillTest.reportsLagOfStandbyBeforeFirstRound` and `AdaptiveBudgetTest.limitsWorkInsideStoreByItsLagAtOnce`.
