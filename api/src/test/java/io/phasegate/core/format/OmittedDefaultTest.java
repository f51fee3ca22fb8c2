package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.protobuf.ByteString;
import io.phasegate.protocol.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A named job may rewrite a row without a property only if that reads back all the same. */
class OmittedDefaultTest {
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public static final class Quota {
    public int limit = 10;

    @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
    public int used;
  }

  record Plan(Quota main, List<Quota> others) {}

  private static final Format<Plan> FORMAT = Format.define("plan", 1, JsonCodec.of(Plan.class));

  @Test
  void acceptsStoredDefaultThatTheTypeOmits() {
    Plan plan = decodeJson("{\"main\":{\"limit\":10},\"others\":[{\"limit\":3},{\"limit\":10}]}");

    assertThat(plan.others()).extracting(quota -> quota.limit).containsExactly(3, 10);
  }

  @Test
  void refusesPropertyThatIsReadButNeverWritten() {
    assertThatThrownBy(() -> decodeJson("{\"main\":{\"used\":4},\"others\":[]}"))
        .hasMessageContaining("discards field=main.used");
  }

  private static Plan decodeJson(String json) {
    return FORMAT.decodeWithoutLoss(
        Envelope.newBuilder().setVersion(1).setPayload(ByteString.copyFromUtf8(json)).build());
  }
}
