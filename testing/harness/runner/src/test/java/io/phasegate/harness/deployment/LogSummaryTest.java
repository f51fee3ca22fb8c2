package io.phasegate.harness.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogSummaryTest {
  @TempDir private Path history;

  @Test
  void keepsRareLineAmongManySimilarOnes() throws IOException {
    Files.write(
        Files.createDirectory(history.resolve("logs")).resolve("table-1.log"),
        IntStream.range(0, 100_000)
            .mapToObj(index -> index == 50_000 ? "the disk is full" : "timeout of callId=" + index)
            .toList());

    byte[] summary = LogSummary.summarizeLogs(history);

    assertThat(summary.length).isLessThan(2000);
    assertThat(
            new String(
                new GZIPInputStream(new ByteArrayInputStream(summary)).readAllBytes(), UTF_8))
        .containsSubsequence(
            "table-1.log",
            "callId=0",
            "omittedSimilarCount=99871",
            "the disk is full",
            "callId=99999");
  }

  @Test
  void refusesDirectoryWithoutLogs() {
    assertThatThrownBy(() -> LogSummary.summarizeLogs(history)).hasMessageContaining("has no logs");
  }
}
