package io.phasegate.internal.node.backup;

import static io.phasegate.internal.config.RestoreIdentities.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.config.RestoreIdentities;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.protocol.RestoreIdentity;
import io.phasegate.protocol.RestoreIdentity.State;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreSurveyTest {
  private static final RestoreIdentity UNRESTORED = RestoreIdentity.getDefaultInstance();
  private static final RestoreIdentity FIRST = createIdentity(State.PENDING, 1L);
  private static final RestoreIdentity SECOND = createIdentity(State.PENDING, 2L);
  private static final RestoreIdentity THIRD = createIdentity(State.PENDING, 3L);
  private static final RestoreIdentity EARLIER_RESTORE = createIdentity(State.CLOSED, 8L, 9L);

  @Test
  void twoMajoritiesOfOneRestoreAreCompatibleWithEachOtherOnly() {
    RestoreIdentity left = resolveCoordinator(FIRST, SECOND, EARLIER_RESTORE).orElseThrow();
    RestoreIdentity right = resolveCoordinator(THIRD, SECOND).orElseThrow();

    assertThat(RestoreIdentities.areCompatible(left, right)).isTrue();
    assertThat(RestoreIdentities.areCompatible(left, EARLIER_RESTORE)).isFalse();
    assertThat(RestoreIdentities.areCompatible(left, UNRESTORED)).isFalse();
  }

  @Test
  void restoredMinorityWaitsUnlessAllOtherCoordinatorsAreEmpty() {
    RestoreIdentity otherBackup = SECOND.toBuilder().setBackupId(6).build();

    assertThat(resolveCoordinator(FIRST)).isEmpty();
    assertThat(resolveCoordinator(FIRST, UNKNOWN)).isEmpty();
    assertThat(resolveCoordinator(FIRST, UNKNOWN, otherBackup)).isEmpty();
    assertThat(resolveCoordinator(FIRST, UNRESTORED, UNRESTORED)).isEmpty();
    assertThat(resolveCoordinator(FIRST, EARLIER_RESTORE, EARLIER_RESTORE)).isEmpty();
    assertThat(resolveCoordinator(FIRST, UNKNOWN, UNKNOWN))
        .contains(createIdentity(State.OPEN, 1L));
  }

  @Test
  void storeNodeJoinsOnlyAnUnfinishedRestoreOfItsBackup() {
    RestoreIdentity open = createIdentity(State.OPEN, 1L, 2L);

    assertThat(createSurvey(UNRESTORED, open).resolvePending(THIRD, false)).contains(open);
    assertThat(createSurvey(FIRST, SECOND).resolvePending(THIRD, false)).isEmpty();
    assertThat(createSurvey(EARLIER_RESTORE).resolvePending(THIRD, false)).isEmpty();
    assertThat(createSurvey(open.toBuilder().setBackupId(6).build()).resolvePending(THIRD, false))
        .isEmpty();
  }

  @Test
  void emptyNodeTakesNoIdentityWhileCoordinatorsDiffer() {
    assertThat(createSurvey(UNKNOWN, EARLIER_RESTORE).findCommonIdentity())
        .contains(EARLIER_RESTORE);
    assertThat(createSurvey(UNRESTORED, EARLIER_RESTORE).findCommonIdentity()).isEmpty();
  }

  @Test
  void silentNodesAndThoseOfFormerReleaseMayHaveAnIdentity() {
    assertThat(createSurvey(UNKNOWN).areAllUnknown()).isTrue();
    assertThat(createSurvey().areAllUnknown()).isFalse();
    assertThat(
            new RestoreSurvey(3, Map.of("coordinator-1", UNKNOWN), /* hasFormerRelease= */ true)
                .areAllUnknown())
        .isFalse();
  }

  @Test
  void directoryOnWhichFormerReleaseHasRunHasNoIdentity(@TempDir Path directory) {
    RestoreFile file = new RestoreFile(new SystemDisk(), directory);
    assertThat(file.readIdentity()).isEmpty();
    file.writeIdentity(FIRST);
    assertThat(file.readIdentity()).contains(FIRST);

    file.disk().createDirectories(directory.resolve("raft/transfers"));
    assertThat(file.readIdentity()).isEmpty();
    file.writeIdentity(RestoreFile.UNRESTORED);
    assertThat(file.readIdentity()).contains(RestoreFile.UNRESTORED);
  }

  /** The first answer is that of the resolving coordinator. */
  private static Optional<RestoreIdentity> resolveCoordinator(RestoreIdentity... answers) {
    return createSurvey(answers).resolvePending(answers[0], /* isCoordinator= */ true);
  }

  private static RestoreSurvey createSurvey(RestoreIdentity... identities) {
    Map<String, RestoreIdentity> answers = new TreeMap<>();
    for (RestoreIdentity identity : identities) {
      answers.put("coordinator-" + answers.size(), identity);
    }
    return new RestoreSurvey(/* nodeCount= */ 3, answers, /* hasFormerRelease= */ false);
  }

  private static RestoreIdentity createIdentity(State state, Long... tokens) {
    return RestoreIdentity.newBuilder()
        .setState(state)
        .setBackupId(5)
        .addAllTokens(List.of(tokens))
        .build();
  }
}
