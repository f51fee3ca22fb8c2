package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import org.junit.jupiter.api.Test;

class SkippedVersionTest {
  record UserV1(String name) {}

  record UserV2(String name, String phone) {}

  record UserV3(String name, String mobile) {}

  @Test
  void keepsFieldOfIntermediateVersionWhenConvertingAfterContract() {
    Format<UserV3> format =
        Format.define("user", 1, JsonCodec.of(UserV1.class))
            .addVersion(
                2,
                JsonCodec.of(UserV2.class),
                user -> new UserV2(user.name(), ""),
                user -> new UserV1(user.name()))
            .addVersion(
                3,
                JsonCodec.of(UserV3.class),
                user -> new UserV3(user.name(), user.phone()),
                user -> new UserV2(user.name(), user.mobile()));
    UserV3 user = new UserV3("Ada", "555");

    Envelope converted =
        format.convert(format.encode(user, createStableState(1), null), createStableState(3));

    assertThat(format.decode(converted)).isEqualTo(user);
    assertThat(converted.getResidualsList()).isEmpty();
  }

  private static FormatState createStableState(int version) {
    return FormatState.newBuilder().addLiveVersions(version).setWriteVersion(version).build();
  }
}
