package io.phasegate.internal.client.backfill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.google.protobuf.ByteString;
import io.phasegate.core.format.Codec;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import org.junit.jupiter.api.Test;

class RowJobTest {
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Album(String title, long playCount, String publicId) {}

  private static final Format<Album> FORMAT = Format.define("album", 1, JsonCodec.of(Album.class));
  private static final FormatState STATE =
      FormatState.newBuilder().addLiveVersions(1).setWriteVersion(1).build();
  private static final RowJob<Album> JOB =
      new RowJob<>(
          FORMAT, "assign-ids", (key, album) -> new Album(album.title(), album.playCount(), key));

  @Test
  void refusesRowWithAPropertyThatItsTypeIgnores() {
    assertThatThrownBy(() -> applyJob("{\"title\":\"Oslo\",\"owner\":\"Ann\"}"))
        .hasMessageContainingAll("CONVERSION_FAILED", "owner");
  }

  @Test
  void fillsNullOfAPrimitive() {
    assertThat(applyJob("{ \"title\": \"Oslo\", \"playCount\": null }"))
        .isEqualTo(new Album("Oslo", 0, "a1"));
  }

  @Test
  void rewritesRowThatAnotherKeyEncrypted() {
    Format<String> format =
        Format.define(
            "secret",
            1,
            new Codec<String>() {
              @Override
              public ByteString encode(String value) {
                return ByteString.copyFromUtf8("key2:" + value);
              }

              @Override
              public String decode(ByteString payload) {
                return payload.toStringUtf8().split(":", 2)[1];
              }
            });

    assertThat(
            new RowJob<>(format, "rotate-key", (key, value) -> value)
                .applyToRow("a1", createRow("key1:pin"), STATE))
        .isEqualTo(createRow("key2:pin"));
  }

  private static Album applyJob(String payload) {
    return FORMAT.decode(JOB.applyToRow("a1", createRow(payload), STATE));
  }

  private static Envelope createRow(String payload) {
    return Envelope.newBuilder().setVersion(1).setPayload(ByteString.copyFromUtf8(payload)).build();
  }
}
