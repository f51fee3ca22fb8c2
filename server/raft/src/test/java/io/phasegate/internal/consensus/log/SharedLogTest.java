package io.phasegate.internal.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.phasegate.internal.consensus.FaultyDisk;
import io.phasegate.internal.consensus.protocol.Entry;
import io.phasegate.internal.consensus.protocol.LogRecord;
import io.phasegate.internal.runtime.DiskFile;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.Simulation;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SharedLogTest {
  private static final Path DIRECTORY = Path.of("/log");
  private static final int ENTRY_COUNT = 60;

  private final Simulation simulation = new Simulation(1);
  private SimulatedDisk disk = new SimulatedDisk();

  @Test
  void laterAssignmentStartsWithEmptyLogThatHasLostData() {
    appendEntry(openLog().openGroup(1, 0, Runnable::run), 1, 1);

    GroupLog log = openLog().openGroup(1, 7, Runnable::run);

    assertThat(log.getLastIndex()).isZero();
    assertThat(log.getState().getDataLost()).isTrue();
    Entry entry = appendEntry(log, 1, 2);
    assertThat(readEntries(openLog().openGroup(1, 7, Runnable::run))).containsExactly(entry);
    assertThatThrownBy(() -> openLog().openGroup(1, 0, Runnable::run))
        .hasMessageContaining("storedAssignmentId=7");
  }

  @Test
  void pacedEntryWaitsForAnotherGroupsSyncOnlyIfThePreviousOneHadSuchAnAppend() {
    SharedLog sharedLog = openLog();
    GroupLog leader = sharedLog.openGroup(1, 0, Runnable::run);
    GroupLog follower = sharedLog.openGroup(2, 0, Runnable::run);

    assertThat(appendPacedEntry(leader)).isDone();
    appendEntry(follower, 1, 1);
    leader.syncPacedEntry();

    CompletableFuture<Void> shared = appendPacedEntry(leader);
    assertThat(shared).isNotDone();
    appendEntry(follower, 2, 1);
    assertThat(follower.whenSynced()).isSameAs(shared).isDone();
    leader.syncPacedEntry();

    CompletableFuture<Void> unshared = appendPacedEntry(leader);
    assertThat(unshared).isNotDone();
    leader.syncPacedEntry();
    simulation.awaitResult(unshared);

    assertThat(appendPacedEntry(leader)).isDone();
  }

  @Test
  void recoversIntactPrefixAfterRandomDamage() {
    List<Entry> entries = writeEntries();
    SimulatedDisk intactDisk = disk;
    for (int seed = 0; seed < 3000; seed++) {
      disk = intactDisk.createImage();
      damageSegment(new SplittableRandom(seed));

      GroupLog log = openLog().openGroup(1, 0, Runnable::run);
      List<Entry> recovered = new ArrayList<>(readEntries(log));
      assertThat(recovered).as("seed=%d", seed).isEqualTo(entries.subList(0, recovered.size()));

      recovered.add(appendEntry(log, recovered.size() + 1, 2));
      GroupLog reopened = openLog().openGroup(1, 0, Runnable::run);
      assertThat(readEntries(reopened)).as("seed=%d", seed).isEqualTo(recovered);
      assertThat(reopened.getState()).as("seed=%d", seed).isEqualTo(log.getState());
    }
  }

  @Test
  void tornLastRecordIsNotDataLoss() {
    writeEntries();
    DiskFile file = openLastSegment();
    file.truncate(file.getSize() - 1);

    GroupLog log = openLog().openGroup(1, 0, Runnable::run);

    assertThat(log.getLastIndex()).isEqualTo(ENTRY_COUNT - 1);
    assertThat(log.getState().getDataLost()).isFalse();
  }

  @Test
  void corruptSyncedRecordInLastSegmentIsDataLoss() {
    writeEntries();
    openLastSegment().write(20, ByteBuffer.wrap(new byte[] {-1, -1}));

    assertThat(openLog().openGroup(1, 0, Runnable::run).getState().getDataLost()).isTrue();
  }

  @Test
  void refusesUnknownFormatVersion() {
    ByteBuffer buffer = ByteBuffer.allocate(64);
    RecordFormat.encodeRecord(LogRecord.newBuilder().setFormatVersion(2).build(), 1, 0, buffer);
    disk.openFile(DIRECTORY.resolve("000000001.log")).write(0, buffer.flip());

    assertThatThrownBy(this::openLog).hasMessageContaining("formatVersion=2");
  }

  @Test
  void conflictingEntryReplacesSuffix() {
    List<Entry> entries = writeEntries();

    Entry replacement = appendEntry(openLog().openGroup(1, 0, Runnable::run), 2, 2);

    assertThat(readEntries(openLog().openGroup(1, 0, Runnable::run)))
        .containsExactly(entries.get(0), replacement);
  }

  @Test
  void relocatedEntriesSurviveDeletionOfTheirSegment() {
    List<Entry> entries = writeEntries();
    SharedLog sharedLog = openLog();
    GroupLog log = sharedLog.openGroup(1, 0, Runnable::run);

    log.relocateEntries(sharedLog.getFirstSegment());
    simulation.awaitResult(log.whenSynced());
    sharedLog.deleteFirstSegment();

    assertThat(readEntries(openLog().openGroup(1, 0, Runnable::run))).isEqualTo(entries);
  }

  @Test
  void repeatsRecyclingWhoseRenameTookEffectAndFailed() {
    writeEntries();
    SegmentFiles files = new SegmentFiles(FaultyDisk.failFirstCall(disk, "renameFile"), DIRECTORY);
    List<Integer> segments = files.listSegments();
    assertThatThrownBy(() -> files.recycleSegment(segments.get(0)))
        .hasMessageContaining("injected");

    files.recycleSegment(segments.get(0));
    files.recycleSegment(segments.get(1));

    assertThat(files.listSegments()).isEqualTo(segments.subList(2, segments.size()));
  }

  @Test
  void ignoresStaleRecordsInRecycledFile() {
    writeEntries();
    Entry replacement = appendEntry(openLog().openGroup(1, 0, Runnable::run), 1, 2);
    ByteString staleContents = disk.readFile(DIRECTORY.resolve("000000001.log"));

    disk.replaceFile(
        new SegmentFiles(disk, DIRECTORY).getPath(openLog().getLastSegment() + 1), staleContents);

    assertThat(readEntries(openLog().openGroup(1, 0, Runnable::run))).containsExactly(replacement);
  }

  @Test
  void overwritesWholePagesOfRecycledFile() {
    List<Entry> entries = new ArrayList<>(writeEntries());
    disk.replaceFile(DIRECTORY.resolve("spare"), ByteString.copyFromUtf8("?".repeat(8192)));
    SharedLog sharedLog = openLog();
    GroupLog log = sharedLog.openGroup(1, 0, Runnable::run);
    int recycledSegment = sharedLog.getLastSegment() + 1;

    while (sharedLog.getLastSegment() < recycledSegment) {
      entries.add(appendEntry(log, entries.size() + 1, 1));
    }

    ByteString contents = disk.readFile(new SegmentFiles(disk, DIRECTORY).getPath(recycledSegment));
    assertThat(contents.substring(4095, 4097).toStringUtf8()).isEqualTo("\0?");
    assertThat(readEntries(openLog().openGroup(1, 0, Runnable::run))).isEqualTo(entries);
  }

  @Test
  void bootstrapKeepsExistingLog() {
    List<Entry> entries = writeEntries();

    SharedLog.bootstrapLog(disk, DIRECTORY);

    assertThat(readEntries(openLog().openGroup(1, 0, Runnable::run))).isEqualTo(entries);
  }

  private void damageSegment(SplittableRandom random) {
    List<String> names = disk.listNames(DIRECTORY);
    Path path = DIRECTORY.resolve(names.get(random.nextInt(names.size())));
    DiskFile file = disk.openFile(path);
    long offset = random.nextLong(file.getSize());
    byte[] bytes = new byte[random.nextInt(1, 300)];
    switch (random.nextInt(5)) {
      case 0 -> disk.corruptRandomFile(random);
      case 1 -> disk.deleteRecursively(path);
      case 2 -> file.truncate(offset);
      case 3 -> file.write(offset, ByteBuffer.wrap(bytes));
      default -> {
        random.nextBytes(bytes);
        file.write(offset, ByteBuffer.wrap(bytes));
      }
    }
  }

  private CompletableFuture<Void> appendPacedEntry(GroupLog log) {
    log.markNextEntryPaced();
    log.appendEntry(Entry.newBuilder().setIndex(log.getLastIndex() + 1).setTerm(1).build());
    simulation.runFor(Duration.ofMillis(10));
    return log.whenSynced();
  }

  private SharedLog openLog() {
    return new SharedLog(simulation.startProcess("host"), disk, DIRECTORY, 1024);
  }

  private DiskFile openLastSegment() {
    return disk.openFile(DIRECTORY.resolve(Collections.max(disk.listNames(DIRECTORY))));
  }

  private List<Entry> writeEntries() {
    SharedLog.bootstrapLog(disk, DIRECTORY);
    GroupLog log = openLog().openGroup(1, 0, Runnable::run);
    List<Entry> entries =
        IntStream.rangeClosed(1, ENTRY_COUNT)
            .mapToObj(index -> appendEntry(log, index, 1))
            .toList();
    // Opening removes the padding, so that damage to a file always hits a record.
    openLog();
    return entries;
  }

  private Entry appendEntry(GroupLog log, int index, int term) {
    ByteString command = ByteString.copyFromUtf8("x".repeat(index));
    Entry entry = Entry.newBuilder().setIndex(index).setTerm(term).addCommands(command).build();
    log.appendEntry(entry);
    simulation.awaitResult(log.whenSynced());
    return entry;
  }

  private static List<Entry> readEntries(GroupLog log) {
    return LongStream.rangeClosed(1, log.getLastIndex()).mapToObj(log::readEntry).toList();
  }
}
