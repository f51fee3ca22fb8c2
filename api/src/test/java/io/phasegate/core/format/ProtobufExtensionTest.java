package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ExtensionRegistry;
import io.phasegate.core.format.ExtensionMessages.Parcel;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    Parcel.Builder edited = writeAndRead(part.toBuilder().addParts(part)).toBuilder();
    edited.setExtension(ExtensionMessages.grams, 2).addExtension(ExtensionMessages.labels, "cold");
    edited.setParts(0, edited.getParts(0).toBuilder().setExtension(ExtensionMessages.grams, 3));

    ExtensionRegistry registry = ExtensionRegistry.newInstance();
    ExtensionMessages.registerAllExtensions(registry);
    Parcel read = Parcel.parseFrom(writeAndRead(edited).toByteString(), registry);

    assertThat(read.getExtension(ExtensionMessages.grams)).isEqualTo(2);
    assertThat(read.getExtension(ExtensionMessages.labels))
        .containsExactlyInAnyOrder("fragile", "cold");
    assertThat(read.getParts(0).getExtension(ExtensionMessages.grams)).isEqualTo(3);
  }

  @Test
  void refusesMessageExtensionBesideItsUnknownCopy() {
    Parcel outer = Parcel.newBuilder().setId("box").build();
    Parcel read = writeAndRead(Parcel.newBuilder().setExtension(ExtensionMessages.outer, outer));

    assertThatThrownBy(
            () -> writeAndRead(read.toBuilder().setExtension(ExtensionMessages.outer, outer)))
        .hasMessageContainingAll("CONVERSION_FAILED", "extension=phasegate.test.outer");
  }

  @Test
  @ExpectedToFail("the codec has no ExtensionRegistry")
  void readsExtensionWithoutParsingTheMessageAgain() {
    assertThat(
            writeAndRead(Parcel.newBuilder().setExtension(ExtensionMessages.grams, 1))
                .getExtension(ExtensionMessages.grams))
        .isEqualTo(1);
  }

  private static Parcel writeAndRead(Parcel.Builder parcel) {
    return FORMAT.decode(FORMAT.encode(parcel.build(), States.ONLY_V1, null));
  }
}
