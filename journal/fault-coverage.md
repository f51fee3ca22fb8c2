# Tests of the faults of 0.1.0

Each case of the fault list was matched to a test by its name and inputs, and the bodies of about 50 were read. `*` stands for
every test of a class. Tests marked **new** were missing.

| Row | Tests |
|---|---|
| A1 | AnnotatedTypeMergeTest.keepsHiddenFieldBesideAnEdit, GeneratedJsonTypesTest.*, StoredValueTest.refusesVersionWhoseTypeNeverDecodes |
| A2 | GeneratedProtobufTypesTest.*, UnknownFieldTest.*, StoredValueTest.prefersDeclaredOneofMemberToOneStoredAsUnknownField |
| A3 | StoredValueTest.keepsUntypedDecimalAfterContract, .restoresPayloadInRollback, .refusesToConvertPayloadThatDecodingChanges; **new** PlanRefusalTest.listsRecordsThatDecodingWouldChange |
| A4 | StoredValueTest.refusesToWriteValueThatDoesNotDecode; `bytea`: ColumnTypeTest.returnsWrittenValueOrRefusesIt |
| A5 | ExtendedFingerprintTest.* |
| A6 | CacheBindingTest.hitsEqualMissesOfEachDerivingBuild; **new** .derivedEntryOfOldBuildGivesNoPlaceholderAfterContract |
| A7 | ConverterAdmissionTest.buildsWithDifferentChainsAreRefusedTogether, ErasedFieldTest.*, NestedErasureTest.*, ErasureTest.*; **new** .givesNoHiddenFieldOfAnErasedObjectToItsSuccessor |
| B1 | ColumnMappingTest.keepsValuesAndConstraintsOfOldColumnsUntilContract, .refusesContractWithNameOfDependentObject |
| B2 | TriggerTest.firesTriggersOfEachWriteAndNoneForConversion |
| B3 | ColumnTypeTest.*, AdoptionTest.refusesMappingThatDoesNotMatchTable, PostgresChangeTest.predictsRowsThatNewColumnOrConstraintRefuses |
| B4 | PostgresChangeTest.invalidatesRowsOfCascadeBeforeAcknowledgingAndOfManualEditLater |
| B5 | ColumnMappingTest.keepsColumnThatRowNeeds, PostgresRecoveryTest.*; **new** DatabaseRecoveryTest.repeatsNoRevisionAfterRestoreOfBackupThatHasLastHeartbeat |
| B6 | ConnectionSafetyTest.refusesEveryTransactionOnDemotedPrimary, .reportsNeitherUnreplicatedCommitNorItsMarkerAsDone; **new** DatabaseRecoveryTest.expectsNoIntactFailoverWhileOneStandbyIsAsynchronous |
| B7 | TriggerTest.refusesBaselineWithNameOfProperty, .refusesWriteThatTriggerSkipsOrWhoseKeyIsTruncated, .recordsAndFencesManualEditsInEveryReplicationRole |
| B8 | PostgresChangeTest.advancesOtherFormatsWhileViewBlocksContract, ColumnMappingTest.refusesExpandOfTableThatChangedAfterBaseline, ConnectionSafetyTest.terminatesPausedClientDespiteStatementTimeout, .startsSecondLoginWhileFirstIsStalled |
| C1 | ClusterIdentityTest.refusesLayoutThatHidesData, .refusesReorderedNodes |
| C2 | ClusterIdentityTest.refusesClientWhoseFileLacksCache, .refusesClientWhoseFileHasAnotherLayout |
| C3 | ClusterIdentityTest.isolatesNodeOnDirectoryOfAnotherCluster, DatabaseRecoveryTest.changesNothingForCoordinatorOfAnotherCluster, RedisCacheTest.refusesFenceInvalidationAndReadOfAnotherCluster |
| C4 | ConverterAdmissionTest.shardRefusesOtherLayoutOrConverterDuringOutage |
| D1 | VerdictTest.applicationThatCannotReachExternalServerBlocks, .externalServerThatLeaderCannotReachBlocksUntilEvictedAndCountsAgainOnReturn (simulated servers) |
| D2 | DetectionWindowTest.decidesNothingOneSecondAfterLinkFails |
| D3 | CacheMergeTest.keepsFieldsOfBothConcurrentSets |
| D4 | CacheReplicaLossTest.ordersLaterWriteAboveThatOfCrashedWriterWhichOneReplicaHolds |
| D5 | CacheReplicaLossTest.keepsEntriesAndTheirTtlsThroughRollingRestart, RedisClusterTest.keepsCacheOnlyEntriesThroughRollingRestart |
| D6 | RedisCacheTest.ordersWritesWhateverLocaleServerHas |
| D7 | BarrierTest.contractDelayIgnoresClockJumpAndSurvivesLeaderChange |
| D8 | CacheBindingTest.replaysInvalidationOfCrashedWriterWithoutCoordinator |
| D9 | MemberTest.equalAddressesInDifferentNetworkNamespacesAreDifferentMachines, ProbeHandlerTest.localErrorIsNotRefusal |
| E1 | RecordPassTest.unconvertibleRowIsListedAndRepairableFromFirstCanary, .haltEndsWhenFailuresStop |
| E2 | HotRowStepTest.* |
| E3 | NodeFailureTest.leaderWithCorruptFileFailsOverAndRecovers, .statusNamesEachUnreadyNodeUntilItIsReady, TableFaultTest.leaderWithFullDiskFailsOverAndThenCatchesUp |
| E4 | RestartTest.imagesOfTwoCleanlyStoppedReplicasWaitForThirdReplica: a clean stop [cannot be proved](restart-rule.md#no-exemption-for-a-clean-stop) |
| E5 | RedisCacheTest.connectsToFullServerThatLacksScripts, .replacesConnectionThatAnswersNothing, .worksWithDocumentedAclAndNamesMissingPermission |
| E6 | ConverterPoolTest.*, ShardStateMachineTest.stopsWithoutSkippingACommandThatFailsOnOneReplica, RequestHeadersTest.*, ClientLimitsTest.refusesNullValueAtOnceAndHoldsNoSlotForIt, TableClientTest.commitsBacklogOfPutsInOrderAndGivesTheRevisionOnlyToTheLast |
| E7 | SlowResolverTest.*, NodeFailureTest.interruptEndsEachKindOfDataCall, ConnectionSafetyTest.startsSecondLoginWhileFirstIsStalled |
| E8 | CacheBindingTest.keepsHitRatioAfterLossyRollback |
| F1 | ConnectionSafetyTest.keepsPasswordOfMistypedUrlOutOfErrorsAndLogs, ClusterFileTest.omitsSecretFromError, ClusterCommandTest.dataAndLogsAreReadableOnlyByOwner |
| F2 | OperatorCommandsTest.escapesControlCharactersInNames, QuarantineCommandTest.escapesControlCharactersAndSavesPayloadOnlyForOwner |
| H1 | ConverterCheckTest.*, ConverterAdmissionTest.impureConverterIsRefusedWithFieldName; **new** FormatTesterTest.rejectsConverterWithRandomResultOrModifiedArgument, PlanRefusalTest.namesFieldOfImpureConverter |
| H2 | ConverterCheckTest.identityFollowsBehaviourAndRevision, ConverterAdmissionTest.correctedConverterIsRefusedFromSwitchUntilRollbackEnds, .correctedConverterIsAdmittedBeforeSwitchWhichWaitsForAgreement |
| H3 | ValueSnapshotTest.* |
| H4, H5 | HandlerChangeTest.* |
| H6 | ConverterCheckTest.valueThatWouldBlockRollbackIsRefusedUntilContract |
| I1 | RecoveryTest.*, RandomRecoveryTest.*; **new** RecoveryTest.findsRestoreThatRestartsTheCoordinatorToo, PostgresQueueRestoreTest.deadLettersMessageOfFirstReleaseThatALostDeliveryMayHaveHandled |
| I2 | NonMemberTest.*, VerdictTest.refusedBuildBlocksOnlyUntilItReachesCoordinator |
| I3 | VerdictTest.hookDoesNotEvictProcessThatStoreHears |
| I4 | MemoryQueueTest.leaderChangesDoNotAccumulateClockOffset |
| I5 | SegmentTest.removesExpiredEntriesBeforeItEvictsLiveOnes, .keepsLargeEntriesInBoundedDirectMemory, MemoryLayoutTest.refusesCacheThatExceedsLimitOfJvm |
| J1 | SchedulingTest.appliesAHigherRateToLeasesThatWaitUnderALowerOne, .grantsALeaseAgainWhenItMakesNoProgress |
| J2 | QueueConsumerTest.deadLettersOnlyTheMessageThatTerminatesItsConsumers, .deliversSlowJobOnceAndKeepsHandlingOthers |
| J3 | MarkerCleanupTest.*, TableConformance.mergesMoreRangesThanOneRequestRemoves |
| J4 | CacheBindingTest.bindingOfOtherBuildBreaksNoWrite, .readsTableAfterBindingIsRemoved |
| J5 | ApplicationCodeTest.*, ConnectionSafetyTest.servesCallsWhileMoreCallbacksBlockThanThereAreConnections |
| J6 | QueueConsumerTest.deliversOverdueMessageAtOnce, ClusterIdentityTest.findsAdaptersWithoutContextClassLoader, TriggerTest.refusesBaselineWithNameOfProperty, CacheBindingTest.refusesReplacementByAddressOfOtherReplica |
| J7 | BarrierTest.recordedBuildHoldsChangeDuringAndAfterRunOfNewerBuild |

## Earlier changes of tests

| Test | Verdict |
|---|---|
| `ShapeMergeTest` | Weaker. It counted only paired converter calls, and so hid a quadratic merge: the purity check repeated a large conversion among the trials of single elements. 1,000 elements cost 841,607 converted ones. Those trials now repeat nothing, and the test counts every call against twice its first limit |
| `ErasureTest` | Weaker. It asserted that an erased birth year stays stored; see [erasure](erasure.md) |
| `CertificateRolesTest` | It had lost the fence's upper bound, and has one again |
| `EntryLogTest` | As strict: it still fails if all segments have one load factor |
| `LossyChangeTest` | As strict for what is admitted. Its random converters are now refused, which H1's tests assert |
| `PostgresRecoveryTest` | As strict. A real logical cutover replaced a simulated one. It reads first after a restart, because a commit on an ended connection has an unknown outcome |
| `RedisClusterTest`, `TableBackfillTest` | Only the set-up changed. The latter still asserts that its converter ran |
| `RandomRun` | Stricter: more rollbacks, and more checked reads |
