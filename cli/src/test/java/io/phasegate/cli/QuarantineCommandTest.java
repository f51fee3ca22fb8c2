package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.phasegate.cli.Ratings.NumericRating;
import io.phasegate.client.Phasegate;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuarantineCommandTest {
  @TempDir private Path directory;
  @AutoClose private TestCluster cluster;

  @BeforeEach
  void startChange() throws IOException, InterruptedException {
    cluster = TestCluster.start(directory);
    Ratings.writeOldRows(cluster, "3", "four");
    cluster.runSuccessfully("start rating --to 2");
  }

  @Test
  void repairsRecordOnlyWithPayloadThatConverts() throws IOException {
    try (Phasegate client = cluster.connectClient("web", Ratings.NEW_FORMAT)) {
      String record = waitForQuarantinedRecord();
      assertThat(cluster.runSuccessfully("quarantine show " + record))
          .contains("key: key-four", "NumberFormatException", "{\"stars\":\"four\"}");
      Path payloadFile = directory.resolve("payload.json");
      cluster.runSuccessfully("quarantine show " + record + " --output " + payloadFile);
      String repair = "quarantine repair " + record + " " + payloadFile;
      assertThat(cluster.runCommand(repair).expectExitCode(ExitCode.USAGE).errors())
          .contains("payload is refused");

      Files.writeString(payloadFile, Files.readString(payloadFile).replace("four", "4"));
      cluster.runSuccessfully(repair);

      cluster.runSuccessfully("wait rating --until migrated");
      assertThat(client.getTable(Ratings.NEW_FORMAT).get("key-four").getOrThrow())
          .contains(new NumericRating(4));
      assertThat(cluster.runSuccessfully("history rating")).containsIgnoringCase("repair");
    }
  }

  @Test
  void exportsAndRepairsManyRecordsAndKeepsThoseThatStillFail() throws IOException {
    Ratings.writeOldRows(
        cluster, IntStream.range(0, 70).mapToObj(index -> "x" + index).toArray(String[]::new));
    Path exported = directory.resolve("exported");
    try (Phasegate client = cluster.connectClient("web", Ratings.NEW_FORMAT)) {
      waitForQuarantinedRecords(71);
      assertThat(cluster.runSuccessfully("quarantine export rating " + exported))
          .contains("exported 71 of 71");
      try (Stream<Path> files = Files.list(exported)) {
        for (Path file : files.toList()) {
          Files.writeString(file, Files.readString(file).replace("x", "") + "\r\n");
        }
      }
      cluster.runCommand("quarantine export rating " + exported).expectExitCode(ExitCode.USAGE);

      assertThat(
              cluster
                  .runCommand("quarantine import rating " + exported)
                  .expectExitCode(ExitCode.FAILURE)
                  .errors())
          .hasLineCount(1)
          .contains("four");

      waitForQuarantinedRecords(1);
      for (int index = 0; index < 70; index++) {
        assertThat(client.getTable(Ratings.NEW_FORMAT).get("key-x" + index).getOrThrow())
            .contains(new NumericRating(index));
      }
    }
  }

  @Test
  void discardsRecordOnlyAfterConfirmation() {
    try (Phasegate client = cluster.connectClient("web", Ratings.NEW_FORMAT)) {
      String discard = "quarantine discard " + waitForQuarantinedRecord();
      cluster.runCommand(discard).expectExitCode(ExitCode.USAGE);
      cluster
          .runCommand("quarantine discard rating 999 --confirm")
          .expectExitCode(ExitCode.REFUSED);

      assertThat(cluster.runSuccessfully(discard + " --confirm")).contains("key=key-four");

      cluster.runSuccessfully("wait rating --until migrated");
      Table<NumericRating> table = client.getTable(Ratings.NEW_FORMAT);
      assertThat(table.get("key-four").getOrThrow()).isEmpty();
      assertThat(table.get("key-3").getOrThrow()).contains(new NumericRating(3));
    }
  }

  @Test
  void retriesWithCorrectedConverter() {
    try (Phasegate unused = cluster.connectClient("web", Ratings.NEW_FORMAT)) {
      waitForQuarantinedRecord();
    }
    Format<NumericRating> corrected =
        Ratings.defineNewFormat(text -> Integer.parseInt(text.replace("four", "4")));
    try (Phasegate client = cluster.connectClient("web", corrected)) {
      cluster.runSuccessfully("quarantine retry rating");

      cluster.runSuccessfully("wait rating --until migrated");
      assertThat(client.getTable(corrected).get("key-four").getOrThrow())
          .contains(new NumericRating(4));
      assertThat(cluster.runSuccessfully("quarantine list rating")).hasLineCount(1);
    }
  }

  @Test
  void escapesControlCharactersAndSavesPayloadOnlyForOwner() throws IOException {
    Ratings.writeOldRows(cluster, "\033[2J\r" + (char) 0x9b);
    try (Phasegate unused = cluster.connectClient("web", Ratings.NEW_FORMAT)) {
      List<String> outputs = new ArrayList<>();
      for (JsonNode record : waitForQuarantinedRecords(2)) {
        String show = "quarantine show rating " + record.path("id").asText();
        Path payloadFile = directory.resolve("payload-" + outputs.size());
        outputs.add(cluster.runSuccessfully(show));
        cluster.runSuccessfully(show + " --output " + payloadFile);
        assertThat(Files.getPosixFilePermissions(payloadFile))
            .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      }

      assertThat(
              List.of(String.join("", outputs), cluster.runSuccessfully("quarantine list rating")))
          .allSatisfy(
              output ->
                  assertThat(output)
                      .contains("\\u001b[2J")
                      .doesNotContainPattern("[\\p{Cc}&&[^\\n]]"));
    }
  }

  /** Returns the arguments that select the record. */
  private String waitForQuarantinedRecord() {
    return "rating " + waitForQuarantinedRecords(1).at("/0/id").asText();
  }

  private JsonNode waitForQuarantinedRecords(int recordCount) {
    // The list of the check before the switch has other IDs.
    cluster.runSuccessfully("wait rating --until migrating");
    return await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> cluster.runCommand("quarantine list rating --json").parseJson().path("records"),
            list -> list.size() == recordCount);
  }
}
