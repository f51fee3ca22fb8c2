package io.phasegate.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetransmissionSamplerTest {
  @Test
  void measuresOnlyPeriodsWithEnoughSegments(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("snmp");
    String counters = "Ip: Forwarding\nIp: 1\nTcp: MaxConn OutSegs RetransSegs\nTcp: -1 ";
    RetransmissionSampler sampler = new RetransmissionSampler(file);
    assertThat(sampler.sampleRatio()).isZero();

    Files.writeString(file, counters + "1000 0");
    assertThat(sampler.sampleRatio()).isZero();
    Files.writeString(file, counters + "1010 5");
    assertThat(sampler.sampleRatio()).isZero();
    Files.writeString(file, counters + "1950 50");
    assertThat(sampler.sampleRatio()).isEqualTo(0.05);
  }
}
