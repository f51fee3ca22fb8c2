# Holds, windows, rollbacks and pauses were dropped

Found by independent testers (models), areas releases and procedures; the pause by the review (D1). Cases: `hold-bypassed-by-later-version`,
`apply-restarts-after-rollback`, `second-service-window-ignored`, `start-drops-hold`.

**Symptom.** A version was contracted although an operator had ruled that out.

| Cause | Fix |
|---|---|
| A later change superseded a pending one, and its holds ended with it | It waits for `before-expand`, and inherits the other holds, the delay, the rate limit and the pause. So does the corrected change of a SQL table |
| `apply` looked only for a rolled-back change with the same target | It starts nothing while the format's newest change is rolled back. Pruning always keeps that one |
| `apply` skipped a version that had a change | The change gets the longest requested window |
| `start` compared only the target version | It adds its holds to the applied changes up to its version, or refuses if one is past them. The change remembers the requests, so a repetition is not refused |
| The schema monitor paused with the operator's cause, and resumed any pause | It has its own cause, and resumes only halts |

**Failed attempt.** The first fix held only the newest change, and never renewed a released hold. Another independent tester (a model), area coordinator, showed both:
`start-holds-only-newest-change`, `start-ignores-renewed-hold`. A named hold is now added again, so a pipeline that repeats `start --hold` after a `promote` can stall the change.

A later tester (a model) found that a `start` of a version above the applied ones held none of them (`start-of-later-version-misses-applied-change`), and that a recovered coordinator
took a pending change for a rolled-back one (`restore-counts-pending-change-as-rolled-back`). The first now adds its holds to them; the second adds the change again, paused,
unless the fence shows a lost rollback, which its first version missed (`restore-revives-rolled-back-change`).

**Cost.** Log commands have encoding version 2, which release 0.2.0 refuses. Commands of version 1 are replayed by the old rules, because otherwise a
replica that replays its log would differ from the fences in the stores.

**Test.** `ChangeRestrictionTest`, `PostgresChangeTest.advancesOtherFormatsWhileViewBlocksContract`.
