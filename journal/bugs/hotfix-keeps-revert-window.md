# A hotfix with other converters did not restart the revert window

- **Found by** an independent tester (a model), area operator's tools, from the code. The test reproduced it.
- **Symptom.** The window ended minutes after a hotfix. The switch pinned its converters, so the build before it was refused.
- **Cause.** Only a build without the new version counted as a previous build.
- **Fix.** The window starts again when the builds' converters agree again. `apply` can replace a stopped service's build in one log entry, so that
  they never differ; the converters before and after each entry are therefore compared too. A promoted window stays ended.
- **Cost.** A reverted canary or a `worker` with other converters also restarts the window.
- **Test.** `ChangeRestrictionTest.windowRestartsWhenBuildWithOtherConvertersIsGone`.
