# `can-deploy` approved a build that cannot connect

Found by an independent tester (a model). Case: `lifecycle/can-deploy-accepts-earlier-manifest`.

**Symptom.** A manifest of 0.3.0 passed `can-deploy` and `apply`, and the rollback to that build stopped the service.

**Cause.** Only a jar was checked for the earlier library. A manifest without a range of cluster versions was taken for a description that omits it.

**Fix.** Every command that reads a manifest refuses one without `clusterVersions`. The coordinator's rule is unchanged, because its log has builds without a range.

**Cost.** A manifest that another tool writes needs that field.

**Tests.** `ReleaseCommandsTest.refusesManifestOfReleaseWithoutClusterVersions`.
