# A restore to former addresses never became ready

Found by an independent tester (a model). Case: `lifecycle/restore-to-first-site-never-ready`.

**Symptom.** A cluster was restored to a second site, and from there back to the first. Every process called the second site. The same followed a `node add` that had changed an address.

**Cause.** The placement lists a node's former addresses, so that an outdated cluster file keeps working. The first site's were among them.

**Fix.** `restore` writes a newer entry with the file's address into each node's map. A coordinator reads those entries at its start, and logs them like any that a node reports.

**Cost.** A restore needs the present addresses in every host's file. They are part of its identity, so hosts that disagree are refused instead of calling different machines.

**Not covered.** Copied directories: a node cannot tell a file that returns to an address from an outdated one.

**Tests.** `RestoreIdentityTest.returnsNodeToAnAddressFromWhichItHadMoved`.
