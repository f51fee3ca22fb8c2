# A change of owner or mode made the nodes count as restored

Found by independent testers (models). Cases: `refused-downgrade-starts-recovery`, `chown-suspends-store-beside-postgres`.

**Symptom.** After the upgrade, 0.2.0 was started once and refused the data. The next start began a generation, and on PostgreSQL paused the unfinished changes until `resume`. No record differed.
It stayed open at first, because a missed restore is the worse error. Once [a restored store waited for the other one](../unfinished-restores.md), the `chown -R` of a container's entry point stopped a store until `finish-restore`.

**Cause.** 0.2.0 sets the mode of every file at its start. That and `chown` change the status change time, by which `CopyDetector` recognized a restored backup.

| Option | Outcome |
|---|---|
| Do not wait if the shard has its logged write position | The log can come from the same backup |
| The inode numbers of several files, with random gaps | `cp` copies in inode order, and can get the freed numbers again. A missed restore would be a matter of chance |
| The birth time (chosen) | `chown` keeps it, and Linux has no call that sets it. Java 17.0.15 reported the same value as `stat` on ext4 |

Without `statx`, Java reports the modification time instead, which `cp -a` keeps. So the file's modification time is set to 0, and a birth time of 0 never matches. The status change time then decides, as before.
The birth time is the stamp's content and not a part of the record, because a refused start of 0.3.0 would take a longer record for a copy.

I had assumed that a file restored in place differs only in its status change time. But each start uses a new name, so the stamp of a backup no longer exists in a directory that has run since.

**Cost.** A copy of a *running* node, which the runbook does not allow, is missed if it overwrites the files of that same run in place. The stamp of 0.3.0 has no birth time, so a `chown` before the first start of a later release still counts as a copy.

**Tests.** `CopyDetectorTest`.
