# A corrected `down` dropped an object that nobody had edited

Found by an independent tester (a model) of the area "workflow". Case: `corrected-down-loses-object`.

**How it showed.** `down` of one release passed null for a shipping address. The hotfix read the row without it, and the contract made that final.

**Cause.** The residual held the object field by field. With the corrected `down`, restoring it changed the payload as a whole object, and the merge took that
for a removal by old code.

**Fix.** A residual has a digest of its payload, and an unedited payload gets every field. It also names the objects that its round trip lacked, so those return
beside an unrelated edit. After a correction, a merge that would discard an unedited field is refused.

**Cost.** 10 bytes for each residual of a newer version, 4 for each absent object, and one digest of the payload for each such write and read.

**What failed or was rejected.** See [merge-refusals.md](../merge-refusals.md).

**Tests.** `ForgottenPartTest`, and `FlagErasureTest.keepsErasureIfOldCodeRestoresThePayload` for an erasure that the digest must not undo.
