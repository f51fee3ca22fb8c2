# A refused start of 0.2.0 made the nodes count as restored (open)

Found by an independent tester (a model), area procedures. Case: `refused-downgrade-starts-recovery`.

**Symptom.** After the upgrade, 0.2.0 was started once and refused the data. The next start began a generation, and on PostgreSQL paused the unfinished changes until `resume`. No record differed.

**Cause.** 0.2.0 sets the mode of every file at its start. That changes the status change time, by which `CopyDetector` recognizes a restored backup.

No fix was tried. A file that is restored in place differs only in that time, and a missed restore is the worse error.

**Test.** `CopyDetectorTest.keepsOriginalWhoseFilesHadTheirModeSetAgain` is expected to fail.
