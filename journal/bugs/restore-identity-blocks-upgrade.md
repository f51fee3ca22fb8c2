# A restore's identity blocked the upgrade after a downgrade

Found by an independent tester (a model), as two regressions of [the restore's identity](../restore-identity.md). Cases: `restore-then-downgrade-blocks-upgrade`, `disk-replaced-under-former-release-blocks-upgrade`.

**Symptom.** This release restored a backup, and the nodes then ran as 0.4.0. In the next rolling upgrade they refused each other.

**Cause.** 0.4.0 neither writes nor resolves `restore-identity`. A missing file counted as "not restored", a pending one stayed pending, and a node of 0.4.0 counted as an empty one.

**Fix.** "Not restored" is now written explicitly. A directory that has run without a resolved file takes the coordinators' identity, unless their restore is unfinished: it has then missed it. The coordinators conclude that there was no restore only
once some store answers, and no node that answers runs 0.4.0.

**Rejected.** Identities only from the finalization on: a backup of 0.4.0 would then have no protection.

**Cost.** A missed host that last ran 0.4.0 is refused only from its first survey on, and not at all once the restored cluster has served without it. Its group's majority of restored replicas still refuses its longer log.

**Tests.** `RestoreSurveyTest.directoryOnWhichFormerReleaseHasRunHasNoIdentity`, `RestoreSurveyTest.silentNodesAndThoseOfFormerReleaseMayHaveAnIdentity`.
