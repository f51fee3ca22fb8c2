package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ExtensionRegistry;
import com.google.protobuf.UnknownFieldSet;
import io.phasegate.core.format.ExtensionMessages.Parcel;
import io.phasegate.protocol.Envelope;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProtobufExtensionTest {
  private static final ProtobufCodec<Parcel> CODEC =
      ProtobufCodec.of(Parcel.getDefaultInstance(), createRegistry());
  private static final Format<Parcel> FORMAT = Format.define("parcel", 1, CODEC);

  @Test
  void storesTheEditOfAnExtensionThatWasReadAsAnUnknownField() throws IOException {
    Parcel part =
        Parcel.newBuilder()
            .setExtension(ExtensionMessages.grams, 1)
            .setExtension(ExtensionMessages.labels, List.of("fragile"))
            .build();
    Parcel.Builder edited =
        Parcel.parseFrom(part.toBuilder().addParts(part).build().toByteString()).toBuilder();
    edited.setExtension(ExtensionMessages.grams, 2).addExtension(ExtensionMessages.labels, "cold");
    edited.setParts(0, edited.getParts(0).toBuilder().setExtension(ExtensionMessages.grams, 3));

    Parcel read = Parcel.parseFrom(writeAndRead(edited).toByteString(), createRegistry());

    assertThat(read.getExtension(ExtensionMessages.grams)).isEqualTo(2);
    assertThat(read.getExtension(ExtensionMessages.labels))
        .containsExactlyInAnyOrder("fragile", "cold");
    assertThat(read.getParts(0).getExtension(ExtensionMessages.grams)).isEqualTo(3);
  }

  @Test
  void refusesMessageExtensionBesideItsUnknownCopy() throws IOException {
    Parcel outer = Parcel.newBuilder().setId("box").build();
    Parcel read =
        Parcel.parseFrom(
            Parcel.newBuilder()
                .setExtension(ExtensionMessages.outer, outer)
                .build()
                .toByteString());

    assertThatThrownBy(
            () -> writeAndRead(read.toBuilder().setExtension(ExtensionMessages.outer, outer)))
        .hasMessageContainingAll("CONVERSION_FAILED", "extension=phasegate.test.outer");
  }

  @Test
  void readsExtensionWithoutParsingTheMessageAgain() {
    assertThat(
            writeAndRead(Parcel.newBuilder().setExtension(ExtensionMessages.grams, 1))
                .getExtension(ExtensionMessages.grams))
        .isEqualTo(1);
  }

  @Test
  void editsExtensionsOfEveryKindThatItReads() {
    Parcel box = Parcel.newBuilder().setId("box").setExtension(ExtensionMessages.grams, 7).build();
    Parcel written =
        Parcel.newBuilder()
            .addParts(box)
            .setExtension(ExtensionMessages.grams, 1)
            .addExtension(ExtensionMessages.labels, "fragile")
            .setExtension(ExtensionMessages.outer, box)
            .build();
    Parcel read = writeAndRead(written.toBuilder());
    assertThat(read).isEqualTo(written).hasSameHashCodeAs(written);
    assertThat(written).isEqualTo(read);
    assertThat(read.toBuilder().getExtension(ExtensionMessages.outer)).isEqualTo(box);

    Parcel patch =
        Parcel.newBuilder()
            .setExtension(ExtensionMessages.outer, Parcel.newBuilder().setId("crate").build())
            .build();
    Parcel edited =
        writeAndRead(
            read.toBuilder()
                .mergeFrom(patch)
                .clearExtension(ExtensionMessages.grams)
                .addExtension(ExtensionMessages.labels, "cold"));

    assertThat(edited.hasExtension(ExtensionMessages.grams)).isFalse();
    assertThat(edited.getExtension(ExtensionMessages.labels)).containsExactly("fragile", "cold");
    assertThat(edited.getExtension(ExtensionMessages.outer))
        .isEqualTo(box.toBuilder().setId("crate").build());
    assertThat(edited.getParts(0).getExtension(ExtensionMessages.grams)).isEqualTo(7);
  }

  @Test
  void keepsExtensionThatTheConvertersDoNotCopy() {
    Format<Parcel> upgraded =
        FORMAT.addVersion(
            2,
            CODEC,
            old -> Parcel.newBuilder().setId(old.getId()).addAllParts(old.getPartsList()).build(),
            value ->
                Parcel.newBuilder().setId(value.getId()).addAllParts(value.getPartsList()).build());
    Parcel written =
        Parcel.newBuilder().setId("box").setExtension(ExtensionMessages.grams, 1).build();
    Envelope stored = FORMAT.encode(written, States.ONLY_V1, null);

    Envelope rewritten = upgraded.encode(upgraded.decode(stored), States.ONLY_V1, stored);

    assertThat(FORMAT.decode(rewritten)).isEqualTo(written);
    assertThat(upgraded.decode(upgraded.convert(rewritten, States.CONTRACTED))).isEqualTo(written);
  }

  @Test
  void keepsFieldThatItsExtensionWouldTruncate() {
    UnknownFieldSet.Field wide = UnknownFieldSet.Field.newBuilder().addVarint(1L << 40).build();
    Parcel.Builder written =
        Parcel.newBuilder()
            .setUnknownFields(
                UnknownFieldSet.newBuilder()
                    .addField(ExtensionMessages.GRAMS_FIELD_NUMBER, wide)
                    .build());

    assertThat(writeAndRead(written)).isEqualTo(written.build());
  }

  @Test
  void readsExtensionThatAnotherFileDeclares() {
    assertThat(
            writeAndRead(Parcel.newBuilder().setExtension(CustomsMessages.tariff, "tea"))
                .getExtension(CustomsMessages.tariff))
        .isEqualTo("tea");
  }

  @Test
  void refusesExtendableTypeWithoutARegistry() {
    assertThatThrownBy(() -> ProtobufCodec.of(Parcel.getDefaultInstance()))
        .hasMessageContainingAll("INVALID_ARGUMENT", "Parcel", "extensionRegistry");
  }

  @Test
  void keepsExtensionThatTheRegistryLacks() {
    Format<Parcel> unaware =
        Format.define(
            "parcel",
            1,
            ProtobufCodec.of(Parcel.getDefaultInstance(), ExtensionRegistry.getEmptyRegistry()));
    Parcel written = Parcel.newBuilder().setExtension(CustomsMessages.tariff, "tea").build();
    Envelope stored = FORMAT.encode(written, States.ONLY_V1, null);

    assertThat(FORMAT.decode(unaware.encode(unaware.decode(stored), States.ONLY_V1, stored)))
        .isEqualTo(written);
  }

  @Test
  void passesExtensionsToAConverter() {
    Format<Parcel> upgraded =
        FORMAT.addVersion(
            2,
            CODEC,
            old ->
                old.toBuilder()
                    .setId(old.getId() + old.getExtension(CustomsMessages.tariff))
                    .build(),
            value ->
                value.toBuilder()
                    .setId(value.getId().replace(value.getExtension(CustomsMessages.tariff), ""))
                    .build());
    Parcel old =
        Parcel.newBuilder()
            .setId("box-")
            .setExtension(CustomsMessages.tariff, "tea")
            .addExtension(ExtensionMessages.labels, "fragile")
            .build();
    Parcel expected = old.toBuilder().setId("box-tea").build();
    Envelope stored = FORMAT.encode(old, States.ONLY_V1, null);

    assertThat(upgraded.decode(stored)).isEqualTo(expected);
    assertThat(upgraded.decode(upgraded.convert(stored, States.CONTRACTED))).isEqualTo(expected);
    assertThat(FORMAT.decode(upgraded.encode(expected, States.ONLY_V1, stored))).isEqualTo(old);
  }

  private static ExtensionRegistry createRegistry() {
    ExtensionRegistry registry = ExtensionRegistry.newInstance();
    ExtensionMessages.registerAllExtensions(registry);
    CustomsMessages.registerAllExtensions(registry);
    return registry;
  }

  private static Parcel writeAndRead(Parcel.Builder parcel) {
    return FORMAT.decode(FORMAT.encode(parcel.build(), States.ONLY_V1, null));
  }
}
