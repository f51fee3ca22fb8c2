package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ExtensionRegistry;
import io.phasegate.core.format.ExtensionMessages.Parcel;
import io.phasegate.protocol.Envelope;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProtobufExtensionTest {
  private static final Format<Parcel> FORMAT =
      Format.define("parcel", 1, ProtobufCodec.of(Parcel.getDefaultInstance()));

  @Test
  void refusesExtensionThatWouldReadAsItsDefault() {
    Parcel part = Parcel.newBuilder().setExtension(ExtensionMessages.grams, 1).build();

    assertThatThrownBy(
            () -> FORMAT.encode(Parcel.newBuilder().addParts(part).build(), States.ONLY_V1, null))
        .hasMessageContainingAll("CONVERSION_FAILED", "extension=phasegate.test.grams");
  }

  @Test
  void storesConvertersEditOfAnExtensionThatWasReadAsAnUnknownField() throws IOException {
    Format<Parcel> newBuild =
        FORMAT.addVersion(
            2,
            ProtobufCodec.of(Parcel.getDefaultInstance()),
            old ->
                old.toBuilder()
                    .setExtension(ExtensionMessages.grams, 2)
                    .addExtension(ExtensionMessages.labels, "cold")
                    .build(),
            value -> value);
    Parcel written =
        Parcel.newBuilder()
            .setExtension(ExtensionMessages.grams, 1)
            .setExtension(ExtensionMessages.labels, List.of("fragile"))
            .build();
    Envelope stored = FORMAT.encode(Parcel.parseFrom(written.toByteString()), States.ONLY_V1, null);

    Parcel converted = newBuild.decode(stored);

    ExtensionRegistry registry = ExtensionRegistry.newInstance();
    ExtensionMessages.registerAllExtensions(registry);
    Parcel read =
        Parcel.parseFrom(ProtobufCodec.of(Parcel.getDefaultInstance()).encode(converted), registry);
    assertThat(read.getExtension(ExtensionMessages.grams)).isEqualTo(2);
    assertThat(read.getExtension(ExtensionMessages.labels))
        .containsExactlyInAnyOrder("fragile", "cold");
  }
}
