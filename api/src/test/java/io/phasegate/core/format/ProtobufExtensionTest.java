package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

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
  void storesTheEditOfAnExtensionThatWasReadAsAnUnknownField() throws IOException {
    Parcel part =
        Parcel.newBuilder()
            .setExtension(ExtensionMessages.grams, 1)
            .setExtension(ExtensionMessages.labels, List.of("fragile"))
            .build();
    Envelope stored = FORMAT.encode(part.toBuilder().addParts(part).build(), States.ONLY_V1, null);
    Parcel.Builder edited = FORMAT.decode(stored).toBuilder();
    edited.setExtension(ExtensionMessages.grams, 2).addExtension(ExtensionMessages.labels, "cold");
    edited.setParts(0, edited.getParts(0).toBuilder().setExtension(ExtensionMessages.grams, 3));

    stored = FORMAT.encode(edited.build(), States.ONLY_V1, stored);

    ExtensionRegistry registry = ExtensionRegistry.newInstance();
    ExtensionMessages.registerAllExtensions(registry);
    Parcel read = Parcel.parseFrom(FORMAT.decode(stored).toByteString(), registry);
    assertThat(read.getExtension(ExtensionMessages.grams)).isEqualTo(2);
    assertThat(read.getExtension(ExtensionMessages.labels))
        .containsExactlyInAnyOrder("fragile", "cold");
    assertThat(read.getParts(0).getExtension(ExtensionMessages.grams)).isEqualTo(3);
  }
}
