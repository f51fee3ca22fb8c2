package io.phasegate.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.runtime.ThreadTimes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestThreadSamplerTest {
  @TempDir private Path taskDirectory;

  @Test
  void addsOnlyTheThreadsThatServeRequests() throws IOException {
    writeThread("11", "phasegate-io-2-", "100 10 3");
    writeThread("12", "phasegate-raft-", "200 20 3");
    writeThread("13", "phasegate-io-ba", "400 40 3");
    writeThread("14", "C2 CompilerThre", "800 80 3");

    assertThat(new RequestThreadSampler(taskDirectory).sampleTimes())
        .isEqualTo(new ThreadTimes(300, 30));
  }

  private void writeThread(String threadId, String name, String statistics) throws IOException {
    Path thread = Files.createDirectory(taskDirectory.resolve(threadId));
    Files.writeString(thread.resolve("comm"), name + "\n");
    Files.writeString(thread.resolve("schedstat"), statistics + "\n");
  }
}
