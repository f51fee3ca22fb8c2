# A host that missed a restore undid it

Found by an independent tester (a model). Case: `reports/missed-host-undoes-restore`. A review had read the variant with two backups.

**Symptom.** One table node started on its former directory. The table kept its later rows while the queue was restored, so 12 of 12 follow-ups were lost, and `status` looked normal.

**Cause.** A restored directory had the backup's term and the original's cluster ID, so the longer log won the first election.

**Fix.** Each node stores [the identity of its restore](../restore-identity.md), and refuses the nodes of any other. `status` names them. A majority of copied directories waits for a peer with later entries.

**Cost.** A host that is restored after the cluster has served must start empty. Moving two of three replicas by copying their stopped directories needs `trust-disk` if the third has one more entry.

**Tests.** `RestoreIdentityTest.servesNothingUntilEveryNodeHasTheSameRestore`, `RestoreSurveyTest`, `RepeatedRestoreTest.copiesWaitForReplicaThatHasMissedTheRestore`.
