package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands and the printed next actions, while a format has several changes. */
class ChainedChangeCommandsTest {
  record Note(String text) {}

  private static final Format<Note> NOTE =
      Format.define("note", 1, JsonCodec.of(Note.class))
          .addVersion(2, JsonCodec.of(Note.class), note -> note, note -> note)
          .addVersion(3, JsonCodec.of(Note.class), note -> note, note -> note);

  @Test
  void namesEachChangeAndWaitsForWholeRollback(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory);
        Phasegate client =
            Phasegate.builder()
                .clusterFile(cluster.clusterFile)
                .service("web")
                .buildName("1")
                .format(NOTE)
                .cacheBinding(NOTE, NOTE, "note:")
                .connect()) {
      cluster.runSuccessfully("start note --to 2");
      cluster.runSuccessfully("wait note --until migrated");
      client.getTable(NOTE).put("key", new Note("text")).getOrThrow();
      cluster.runSuccessfully("start note --to 3 --hold before-expand --contract-after 7d");
      assertThat(cluster.runSuccessfully("status note"))
          .contains("`phasegate contract note --to 2`", "`phasegate promote note --to 3`");
      cluster.runCommand("contract note").expectExitCode(ExitCode.REFUSED);

      // No worker converts the row back, so only the later change has ended.
      cluster.runSuccessfully("rollback note --to 1");
      cluster.runSuccessfully("wait note --until rolled-back --to 3");
      cluster
          .runCommand("wait note --until rolled-back --timeout 1s")
          .expectExitCode(ExitCode.TIMEOUT);

      cluster.runSuccessfully("cache unbind note note:");
      assertThat(cluster.runSuccessfully("cache unbind note note:")).startsWith("No change");
    }
  }
}
