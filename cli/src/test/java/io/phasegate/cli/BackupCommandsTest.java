package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupCommandsTest {
  record NoteV1(int id) {}

  record Note(int id, String text) {}

  private static final int OLD_ROW_COUNT = 200;
  private static final Format<NoteV1> OLD_BUILD =
      Format.define("note", 1, JsonCodec.of(NoteV1.class));
  private static final Format<Note> DUAL_BUILD =
      OLD_BUILD.addVersion(
          2,
          JsonCodec.of(Note.class),
          note -> new Note(note.id(), ""),
          note -> new NoteV1(note.id()));

  @TempDir private Path directory;

  private final Set<Integer> acknowledgedIds = ConcurrentHashMap.newKeySet();

  @Test
  void restoresBackupOfChangingClusterToOtherAddressesOverTls() throws Exception {
    Path backup = directory.resolve("backup");
    Set<Integer> expectedIds = backUpDuringChange(backup);
    Path restoredFile = writeClusterFile("restored");

    assertRestoreRefused(backup, directory.resolve("original.yaml"), ExitCode.REFUSED, "has data");
    checkDamagedBackupsAreRefused(backup, restoredFile);
    checkOtherClusterFilesAreRefused(backup, restoredFile);
    assertThat(directory.resolve("restored")).doesNotExist();

    CommandResult.runCommand("restore", backup, "--cluster", restoredFile)
        .expectExitCode(ExitCode.SUCCESS);
    try (TestCluster cluster = new TestCluster(restoredFile).startAllNodes();
        Phasegate client = cluster.connectClient("notes", DUAL_BUILD)) {
      assertThat(cluster.runSuccessfully("node list"))
          .contains("table-4")
          .doesNotContain("table-1");
      Set<Integer> receivedIds = ConcurrentHashMap.newKeySet();
      try (QueueConsumer consumer =
          client
              .getQueue(DUAL_BUILD, "notes")
              .consume(
                  ConsumerOptions.DEFAULT, message -> receivedIds.add(message.getValue().id()))) {
        TestCluster.waitUntil(() -> receivedIds.containsAll(expectedIds));
      }
      for (String command :
          List.of("throttle note --unlimited", "contract note", "wait note --until stable")) {
        cluster.runSuccessfully(command);
      }
      Table<Note> table = client.getTable(DUAL_BUILD);
      for (int id = 0; id < OLD_ROW_COUNT; id++) {
        assertThat(table.get("old-" + id).getOrThrow()).contains(new Note(id, ""));
      }
      expectedIds.forEach(
          id -> assertThat(table.get("new-" + id).getOrThrow()).contains(new Note(id, "new")));
    }
  }

  @Test
  void refusesClusterWithPostgres() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("cluster.yaml"),
            "coordinator: {nodes: %s}%ntable: {type: postgres, options: {url: 'jdbc:postgresql://127.0.0.1:1/unused'}}%n"
                .formatted(TestCluster.formatNodes("coordinator", 1)));
    for (String command : List.of("backup", "restore")) {
      assertThat(
              CommandResult.runCommand(command, directory.resolve("backup"), "--cluster", file)
                  .expectExitCode(ExitCode.REFUSED)
                  .errors())
          .contains("table.type=postgres", "the database's own backup");
    }
  }

  /** Returns the IDs of the rows and messages that were acknowledged before the backup began. */
  private Set<Integer> backUpDuringChange(Path backup) throws Exception {
    try (TestCluster cluster = new TestCluster(writeClusterFile("original")).startAllNodes()) {
      try (Phasegate old = cluster.connectClient("notes", OLD_BUILD)) {
        for (int id = 0; id < OLD_ROW_COUNT; id++) {
          old.getTable(OLD_BUILD).put("old-" + id, new NoteV1(id)).getOrThrow();
        }
      }
      TestCluster.waitUntil(
          () ->
              cluster
                  .runSuccessfully("members")
                  .lines()
                  .anyMatch(line -> line.contains("table-4")));
      cluster.runSuccessfully("node add table-4");
      cluster.runSuccessfully("node drain table-1 --wait");
      try (Phasegate client = cluster.connectClient("notes", DUAL_BUILD)) {
        cluster.runSuccessfully("start note --to 2 --hold before-backfill");
        cluster.runSuccessfully("throttle note --rate 1");
        cluster.runSuccessfully("wait note --until migrating");
        cluster.runSuccessfully("promote note --hold before-backfill");
        AtomicBoolean stopped = new AtomicBoolean();
        CompletableFuture<Void> writer =
            CompletableFuture.runAsync(() -> writeUntilStopped(client, stopped));
        try {
          TestCluster.waitUntil(() -> acknowledgedIds.size() >= 20 || writer.isDone());
          Set<Integer> expectedIds = Set.copyOf(acknowledgedIds);
          assertThat(cluster.runSuccessfully("backup " + backup)).startsWith("Backed up");
          assertThat(
                  cluster.runCommand("backup " + backup).expectExitCode(ExitCode.REFUSED).errors())
              .contains("is not empty");
          return expectedIds;
        } finally {
          stopped.set(true);
          writer.join();
        }
      }
    }
  }

  private void writeUntilStopped(Phasegate client, AtomicBoolean stopped) {
    for (int id = 0; !stopped.get(); id++) {
      client.getTable(DUAL_BUILD).put("new-" + id, new Note(id, "new")).getOrThrow();
      client.getQueue(DUAL_BUILD, "notes").enqueue(new Note(id, "new")).getOrThrow();
      acknowledgedIds.add(id);
    }
  }

  private void checkDamagedBackupsAreRefused(Path backup, Path clusterFile) throws IOException {
    Path manifest = backup.resolve("manifest");
    Path movedManifest = Files.move(manifest, directory.resolve("manifest"));
    assertRestoreRefused(backup, clusterFile, ExitCode.USAGE, "the backup did not finish");
    Files.move(movedManifest, manifest);

    Path tableFile;
    try (Stream<Path> files = Files.list(backup.resolve("table/1"))) {
      tableFile = files.filter(file -> file.toString().endsWith(".sst")).findFirst().orElseThrow();
    }
    flipBit(tableFile);
    assertRestoreRefused(backup, clusterFile, ExitCode.USAGE, tableFile + " fails its checksum");
    flipBit(tableFile);
  }

  private void checkOtherClusterFilesAreRefused(Path backup, Path clusterFile) throws IOException {
    String settings = Files.readString(clusterFile);
    Path otherFile = directory.resolve("other.yaml");
    Files.writeString(otherFile, settings.replace("shards: 2", "shards: 3"));
    assertRestoreRefused(backup, otherFile, ExitCode.REFUSED, "table.shards=3 instead of 2");
    Files.writeString(otherFile, settings.replace("table-4", "table-5"));
    assertRestoreRefused(backup, otherFile, ExitCode.REFUSED, "nodes=[table-4]");
  }

  private static void flipBit(Path file) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    contents[contents.length / 2] ^= 1;
    Files.write(file, contents);
  }

  private static void assertRestoreRefused(
      Path backup, Path clusterFile, int exitCode, String expectedText) {
    assertThat(
            CommandResult.runCommand("restore", backup, "--cluster", clusterFile)
                .expectExitCode(exitCode)
                .errors())
        .contains(expectedText);
  }

  /** Each file has its own ports, certificates and cache layout. */
  private Path writeClusterFile(String name) throws IOException {
    List<String> tableNodes = TestCluster.formatNodes("table", 4);
    return Files.writeString(
        directory.resolve(name + ".yaml"),
        """
        dataDirectory: %s
        tlsDirectory: %s-tls
        coordinator: {nodes: %s}
        table: {shards: 2, nodes: %s, addedNodes: %s}
        queue: {shards: 1, replicas: 1, nodes: %s}
        cache: {replicas: 1, nodes: %s}
        """
            .formatted(
                name,
                name,
                TestCluster.formatNodes("coordinator", 1),
                tableNodes.subList(0, 3),
                tableNodes.subList(3, 4),
                TestCluster.formatNodes("queue", 1),
                TestCluster.formatNodes(name + "-cache", 1)));
  }
}
