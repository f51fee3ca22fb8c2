# `promote` ended a window that nobody meant

Found by an independent tester (a model), area operator's tools. Both led to a contract.

| Case | Cause | Fix |
|---|---|---|
| `revert-keeps-promotion` | A promotion lasted through a revert, so the next release had no window | The window keeps its requested duration. That returns when a build without the version is recorded or comes back, or one with other converters appears. The same holds for a SQL table, also after `contract` |
| `redeployment-keeps-promotion` | The first fix missed a revert by a deployment alone | `apply` of a service's next build with the version also restores the window |
| `repeated-promote-ends-window` | `--hold before-expand` ended the window once the hold was gone | It never does for a change to which `start` had added that hold |

**Cost.** A release of another service that still lacks the version also brings the window back, and needs another `promote`.

**Tests.** `ChangeRestrictionTest.revertCancelsPromotion`, `repeatedPromoteOfNamedHoldKeepsWindow`.
