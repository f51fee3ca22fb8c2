package io.phasegate.internal.client.backfill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.google.protobuf.ByteString;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import org.junit.jupiter.api.Test;

class RowJobTest {
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Album(String title, String publicId) {}

  private static final Format<Album> FORMAT = Format.define("album", 1, JsonCodec.of(Album.class));
  private static final RowJob<Album> JOB =
      new RowJob<>(FORMAT, "assign-ids", (key, album) -> new Album(album.title(), key));

  @Test
  void refusesRowWithAPropertyThatItsTypeIgnores() {
    assertThatThrownBy(() -> applyJob("{\"title\":\"Oslo\",\"owner\":\"Ann\"}"))
        .hasMessageContainingAll("CONVERSION_FAILED", "owner");
  }

  @Test
  void rewritesRowInAnotherNotation() {
    assertThat(applyJob("{ \"title\": \"Oslo\" }")).isEqualTo(new Album("Oslo", "a1"));
  }

  private static Album applyJob(String payload) {
    Envelope stored =
        Envelope.newBuilder().setVersion(1).setPayload(ByteString.copyFromUtf8(payload)).build();
    FormatState state = FormatState.newBuilder().addLiveVersions(1).setWriteVersion(1).build();
    return FORMAT.decode(JOB.applyToRow("a1", stored, state));
  }
}
