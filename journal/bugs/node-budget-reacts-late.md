# A node's budget reacted late to harm

Found by CI: `BudgetTest.fallsIfOnlyANodeSeesTheDelay` failed after unrelated fixes had changed the simulation's trace.

**Cause.** A signal's controller started at 2.5 times the budget in use, even if its first measurement showed harm. With noisy signals, using up that slack took much of the test's 40 s.

**Fix.** On a node, such a controller starts at the budget in use. The test is unchanged.

| Final budget over seeds 1 to 10; the limit is 0.3 | |
|---|---|
| 4c93bd3d | 0.07 to 0.27 |
| Before this fix | 0.10 to 0.48 |
| With the rule on nodes and stores | 0.04 to 0.10 |

**Failed attempt.** The same rule for a store's signals failed `AdaptiveBudgetTest.keepsAMinimumUnderOverloadAndRecovers`, in which the backfill was then stopped. So only nodes have it; `BudgetTest`'s clients are too rare to give a store a signal.

**Cost.** One noisy first measurement can lower a node's budget for a few windows.
