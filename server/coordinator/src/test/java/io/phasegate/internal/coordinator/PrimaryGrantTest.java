package io.phasegate.internal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.CachePrimaries.ServerStatus;
import io.phasegate.internal.spi.CachePrimaries.Topology;
import io.phasegate.internal.spi.GrantedBatches;
import io.phasegate.internal.spi.PrimaryLease;
import io.phasegate.protocol.CheckFenceRequest;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.PrimaryGrant;
import io.phasegate.protocol.PrimaryGrant.Mode;
import io.phasegate.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The coordinator's grants, and a client that learns of them only from the table's fence. */
class PrimaryGrantTest extends FleetFixture {
  private static final ServerStatus SUCCESSOR =
      new ServerStatus("b:6379", "run-b", true, "term-2", "term-1");

  private final SimulatedProcess client = simulation.startProcess("client");
  private final PrimaryLease lease = new PrimaryLease(client, () -> {});
  private final GrantedBatches batches =
      new GrantedBatches(client, lease, 0, (grant, batch) -> answerBatch(batch));
  private final PrimaryGrant firstGrant;
  private Set<Integer> reachableShards = Set.of(0, 1, 2, 3);

  PrimaryGrantTest() {
    super(/* usesPrimaries= */ true);
    lease.setLeaseStore(table.getShardCount(), this::checkFence);
    firstGrant = waitForMode(Mode.ACTIVE);
    simulation.runUntil(
        () -> primaries.installedGrantEpoch == firstGrant.getGrantEpoch(), LONG_WAIT);
    lease.adoptState(getStatus().getCommittedState());
  }

  @Test
  void vacatesSilentPrimaryWithinThreeSeconds() {
    startApplication("web", OLD_BUILD).hasHungOperation = true;
    primaries.resumption = new CompletableFuture<>();
    long startNanos = simulation.getNowNanos();

    waitForMode(Mode.VACANT);

    // In simulated time. A writer's backoff adds up to 50 ms.
    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isBetween(PrimaryLease.EXPIRY_WAIT, Duration.ofMillis(2_850));
  }

  @Test
  void undoesSealOfPrimaryThatAnswersAgain() {
    primaries.resumption = new CompletableFuture<>();
    waitForMode(Mode.SEALED);

    primaries.resumption.complete(null);

    assertThat(waitForMode(Mode.ACTIVE).getGrantEpoch()).isEqualTo(firstGrant.getGrantEpoch());
  }

  @Test
  void keepsGrantOfPrimaryThatIsFoundAtAnotherAddress() {
    ServerStatus renamed = new ServerStatus("a.example:6379", "run-a", true, "term-1", "");
    primaries.topology = new Topology(renamed, List.of());

    simulation.runFor(LONG_WAIT);

    assertThat(getGrant()).isEqualTo(firstGrant);
  }

  @Test
  void endsLeaseOfCutOffClientBeforeVacancy() {
    assertThat(readEntry().getRevision()).isEqualTo(1);
    reachableShards = Set.of();
    primaries.topology = new Topology(SUCCESSOR, List.of());

    waitForMode(Mode.VACANT);

    assertThat(readEntry().getFailure().getMessage()).contains("lease");
  }

  @Test
  void waitsForEveryShardAndAgainUnderNewLeader() {
    table.unavailableShards.add(3);
    primaries.topology = new Topology(SUCCESSOR, List.of());
    waitForMode(Mode.SEALED);
    simulation.runFor(LONG_WAIT);
    nodeProcesses.get(getStatus().getLeaderNodeId()).kill();
    assertThat(getGrant().getMode()).isEqualTo(Mode.SEALED);

    table.unavailableShards.clear();
    simulation.runFor(PrimaryLease.DURATION);

    assertThat(getGrant().getMode()).isEqualTo(Mode.SEALED);
    assertThat(waitForMode(Mode.ACTIVE).getRunId()).isEqualTo(SUCCESSOR.runId());
  }

  @Test
  void waitsForLeasesOnlyOnceSuspendedTableHasResumed() {
    table.failsFenceCheck = true;
    primaries.topology = new Topology(SUCCESSOR, List.of());
    simulation.runFor(LONG_WAIT);

    table.failsFenceCheck = false;
    simulation.runFor(PrimaryLease.DURATION);

    assertThat(getGrant().getMode()).isEqualTo(Mode.SEALED);
    assertThat(waitForMode(Mode.ACTIVE).getRunId()).isEqualTo(SUCCESSOR.runId());
  }

  @Test
  void changesNoGrantUntilShardsHaveAcceptedEpochOfNewLeader() {
    table.failsFenceCheck = true;
    nodeProcesses.get(getStatus().getLeaderNodeId()).kill();
    primaries.topology = new Topology(SUCCESSOR, List.of());
    simulation.runFor(LONG_WAIT);
    assertThat(getGrant()).isEqualTo(firstGrant);

    table.failsFenceCheck = false;

    waitForMode(Mode.SEALED);
  }

  @Test
  void installsGrantOnlyOnceEveryShardHasIt() {
    primaries.resumption = new CompletableFuture<>();
    waitForMode(Mode.VACANT);
    simulation.runFor(LONG_WAIT);
    table.unavailableShards.add(3);
    primaries.resumption.complete(null);
    PrimaryGrant grant = waitForMode(Mode.ACTIVE);
    simulation.runFor(LONG_WAIT);
    assertThat(primaries.installedGrantEpoch).isEqualTo(firstGrant.getGrantEpoch());

    table.unavailableShards.clear();

    simulation.runUntil(() -> primaries.installedGrantEpoch == grant.getGrantEpoch(), LONG_WAIT);
    assertThat(grant.getKeptGrantEpoch()).isZero();
  }

  @Test
  void vacatesDuringLargeCommitAndGrantsAfterIt() {
    CompletableFuture<Void> commit = startLargeCommit();
    primaries.topology = new Topology(SUCCESSOR, List.of());
    long startNanos = simulation.getNowNanos();

    waitForMode(Mode.VACANT);

    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isBetween(PrimaryLease.EXPIRY_WAIT, Duration.ofSeconds(3));
    simulation.runFor(LONG_WAIT);
    assertThat(getGrant().getMode()).isEqualTo(Mode.VACANT);
    commit.complete(null);
    PrimaryGrant grant = waitForMode(Mode.ACTIVE);
    simulation.runUntil(() -> primaries.installedGrantEpoch == grant.getGrantEpoch(), LONG_WAIT);
  }

  @Test
  void installsNoGrantDuringLargeCommitThatBeganInVacancy() {
    assertThat(grantDuringLargeCommit().getGrantEpoch()).isGreaterThan(firstGrant.getGrantEpoch());
    handOverPrimary();

    assertThat(primaries.installedGrantEpoch).isEqualTo(firstGrant.getGrantEpoch());
  }

  @Test
  @ExpectedToFail(
      value = "the commit's writer may skip its invalidation, so no entry can be stored before it",
      withExceptions = AssertionError.class)
  void acceptsCacheOnlySetsDuringLargeCommit() {
    long grantEpoch = grantDuringLargeCommit().getGrantEpoch();

    assertThat(primaries.installedGrantEpoch).isEqualTo(grantEpoch);
  }

  @Test
  void installsHandoverDuringLargeCommit() {
    startLargeCommit();

    handOverPrimary();

    assertThat(getGrant().getKeptGrantEpoch()).isEqualTo(firstGrant.getGrantEpoch());
    assertThat(primaries.installedGrantEpoch).isEqualTo(getGrant().getGrantEpoch());
  }

  @ParameterizedTest
  @CsvSource({
    "run-a, term-2, term-1, true",
    // Restarted from a snapshot.
    "run-c, term-2, term-1, false",
    // Fully resynchronized.
    "run-a, term-2, none, false",
    // Not yet resynchronized.
    "run-a, term-1, term-1, false"
  })
  void keepsEntriesOnlyAfterProvenHandover(
      String runId, String replicationId, String previousReplicationId, boolean keepsEntries) {
    primaries.topology =
        new Topology(
            SUCCESSOR,
            List.of(
                new ServerStatus("a:6379", runId, false, replicationId, previousReplicationId)));

    waitForStatus(status -> getGrant(status).getRunId().equals(SUCCESSOR.runId()));

    assertThat(getGrant().getKeptGrantEpoch())
        .isEqualTo(keepsEntries ? firstGrant.getGrantEpoch() : 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void keepsLeaseWithoutCoordinatorOnAnyOneShard(int shard) {
    assertThat(readEntry().getRevision()).isEqualTo(1);
    killCoordinators();
    reachableShards = Set.of(shard);

    for (int readCount = 0; readCount < 100; readCount++) {
      assertThat(readEntry().getRevision()).isEqualTo(1);
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, -3})
  void endsLeaseWhenOnlyWallClockShowsSuspension(int shiftSeconds) {
    assertThat(readEntry().getRevision()).isEqualTo(1);
    reachableShards = Set.of();

    client.shiftWallClock(Duration.ofSeconds(shiftSeconds));

    assertThat(readEntry().getFailure().getMessage()).contains("lease");
  }

  @Test
  void confirmsStateThatHasEndedVacancy() {
    primaries.resumption = new CompletableFuture<>();
    waitForMode(Mode.VACANT);
    lease.adoptState(getStatus().getCommittedState());
    assertThat(readEntry()).isEqualTo(EntryReply.getDefaultInstance());
    primaries.resumption.complete(null);
    PrimaryGrant grant = waitForMode(Mode.ACTIVE);
    simulation.runUntil(() -> primaries.installedGrantEpoch == grant.getGrantEpoch(), LONG_WAIT);

    assertThat(PrimaryLease.getGrant(simulation.awaitResult(lease.confirmState()), 0))
        .isEqualTo(grant);
  }

  /** Each later fence refuses renewals at once, and is answered when the result completes. */
  private CompletableFuture<Void> startLargeCommit() {
    CompletableFuture<Void> commit = new CompletableFuture<>();
    table.fenceDelay = commit;
    table.reportsEnforcedEpoch = true;
    return commit;
  }

  private PrimaryGrant grantDuringLargeCommit() {
    primaries.resumption = new CompletableFuture<>();
    waitForMode(Mode.VACANT);
    simulation.runFor(LONG_WAIT);
    startLargeCommit();
    primaries.resumption.complete(null);
    simulation.runFor(LONG_WAIT);
    return getGrant();
  }

  private void handOverPrimary() {
    primaries.topology =
        new Topology(
            SUCCESSOR, List.of(new ServerStatus("a:6379", "run-a", false, "term-2", "term-1")));
    waitForStatus(status -> getGrant(status).getRunId().equals(SUCCESSOR.runId()));
    simulation.runFor(LONG_WAIT);
  }

  private CompletableFuture<?> checkFence(CheckFenceRequest request) {
    if (reachableShards.contains(request.getShard())) {
      return table.checkFence(request);
    }
    return Futures.createDelay(client, Duration.ofSeconds(3))
        .thenRun(
            () -> {
              throw new PhasegateException(
                  ErrorCode.TIMEOUT, "shard=" + request.getShard() + " is silent");
            });
  }

  /** Every server answers with an entry, also a deposed one. */
  private static CompletableFuture<EntryBatchResponse> answerBatch(EntryBatch batch) {
    return CompletableFuture.completedFuture(
        EntryBatchResponse.newBuilder()
            .addAllReplies(
                Collections.nCopies(
                    batch.getCommandsCount(), EntryReply.newBuilder().setRevision(1).build()))
            .build());
  }

  private EntryReply readEntry() {
    EntryBatch.Builder batch = EntryBatch.newBuilder();
    batch.addCommandsBuilder().setKind(EntryCommand.Kind.READ);
    return simulation.awaitResult(batches.runBatch(batch.build())).getReplies(0);
  }

  private PrimaryGrant waitForMode(Mode mode) {
    waitForStatus(status -> getGrant(status).getMode() == mode);
    return getGrant();
  }

  private PrimaryGrant getGrant() {
    return getGrant(getStatus());
  }

  private static PrimaryGrant getGrant(FleetStatus status) {
    return PrimaryLease.getGrant(status.getCommittedState(), 0);
  }
}
