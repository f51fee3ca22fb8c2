# With several changes, a command acted on the wrong one

Found by independent testers (models), areas procedures and releases. Cases: `runbook-rollback-misses-change`, `status-action-contracts-later-change`,
`promote-ends-later-window`, `wait-rolled-back-early`, and the smaller `unbind-not-repeatable`.

**Cause.** `promote` and `contract` acted on every change, `rollback` and `wait` on the latest, and `status` and the runbook named no version.

**Fix.** `promote` has `--to`, and `status` and the runbook always give it. Without it, `promote` and `contract` are refused if the changes wait for different things.
`rollback` is refused if it would do nothing while an earlier change continues, and accepts the target of a pending change. `wait --until rolled-back` follows the oldest change that is rolling back.
A repeated `cache unbind` prints `No change`.

**Failed attempt.** Requiring `--to` whenever several changes are unfinished would have broken the shop tutorial, which ends several windows with one `promote`.

**Cost.** Scripts that relied on those defaults get exit code 3.

**Test.** `ChangeRestrictionTest`, `ChainedChangeCommandsTest`.
