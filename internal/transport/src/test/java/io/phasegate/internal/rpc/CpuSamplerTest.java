package io.phasegate.internal.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuSamplerTest {
  @TempDir private Path procDirectory;

  @Test
  void countsStolenTimeOfAllowedProcessorsAsBusy() throws IOException {
    Files.createDirectory(procDirectory.resolve("self"));
    Files.writeString(
        procDirectory.resolve("self/status"), "Cpus_allowed:\t0,00000002\nCpus_allowed_list:\t1\n");
    Files.writeString(
        procDirectory.resolve("stat"), "cpu0 5 0 0 5 0 0 0 0 0 0\ncpu1 5 0 0 5 0 0 0 0 0 0\n");
    CpuSampler sampler = new CpuSampler(procDirectory);
    sampler.sampleUtilization();

    Files.writeString(
        procDirectory.resolve("stat"),
        "cpu0 5 0 0 105 0 0 0 0 0 0\ncpu1 55 0 0 20 10 0 0 25 50 0\n");

    assertThat(sampler.sampleUtilization()).isEqualTo(0.75);
  }

  @Test
  void returnsZeroWithoutProcFiles() {
    assertThat(new CpuSampler(procDirectory).sampleUtilization()).isZero();
  }
}
