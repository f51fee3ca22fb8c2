package io.phasegate.internal.store.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.spi.EntryBatches;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RequestHeader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares {@link CommandReader} and {@link ResponseWriter} with the generated code. */
class BatchCodecTest {
  private final Random random = new Random(1);
  private final CommandReader reader = new CommandReader();
  private final ResponseWriter writer = new ResponseWriter();

  private long drawNumber() {
    return random.nextInt(4) == 0 ? 0 : random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private byte[] drawBytes(int maxLength) {
    byte[] bytes = new byte[random.nextInt(maxLength)];
    random.nextBytes(bytes);
    return bytes;
  }

  private Message drawMessage(Message.Builder builder) {
    for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
      for (int count = random.nextInt(3); count > 0; count--) {
        Object value =
            switch (field.getJavaType()) {
              case MESSAGE -> drawMessage(builder.newBuilderForField(field));
              case BOOLEAN -> true;
              case ENUM ->
                  field
                      .getEnumType()
                      .getValues()
                      .get(random.nextInt(field.getEnumType().getValues().size()));
              case STRING -> "é-" + random.nextInt(12);
              case BYTE_STRING -> ByteString.copyFrom(drawBytes(200));
              case INT -> Integer.valueOf((int) drawNumber());
              default -> Long.valueOf(drawNumber());
            };
        if (field.isRepeated()) {
          builder.addRepeatedField(field, value);
        } else {
          builder.setField(field, value);
        }
      }
    }
    return builder.build();
  }

  @Test
  void readsSameFieldsAsGeneratedParser() {
    for (int trial = 0; trial < 2000; trial++) {
      EntryBatch batch = (EntryBatch) drawMessage(EntryBatch.newBuilder());
      reader.openBatch(batch.toByteArray());
      assertThat(reader.shard).isEqualTo(batch.getShard());
      assertThat(reader.commandCount).isEqualTo(batch.getCommandsCount());
      for (int index = 0; index < reader.commandCount; index++) {
        reader.readCommand(index);
        assertFieldsEqual(batch.getCommands(index));
      }
    }
  }

  private void assertFieldsEqual(EntryCommand expected) {
    assertThat(reader.getMessage()).isEqualTo(expected);
    assertThat(reader.kind).isEqualTo(expected.getKind());
    assertThat(reader.createHeader())
        .isEqualTo(expected.getHeader().toBuilder().clearServiceId().build());
    assertThat(reader.generation).isEqualTo(expected.getGeneration());
    assertThat(reader.omittedNodeId).isEqualTo(expected.getOmittedNodeId());
    assertThat(reader.format).isEqualTo(expected.getFormat());
    assertThat(reader.key).isEqualTo(expected.getKey());
    assertThat(expected.getReadableVersionsList()).allMatch(reader::isReadable);
    assertThat(reader.isReadable(0)).isEqualTo(expected.getReadableVersionsList().contains(0));
    assertThat(reader.revision).isEqualTo(expected.getRevision());
    assertThat(reader.hasEnvelope).isEqualTo(expected.hasEnvelope());
    assertThat(reader.envelope).isEqualTo(expected.getEnvelope());
    assertThat(reader.ttlMillis).isEqualTo(expected.getTtlMillis());
    assertThat(reader.mergeBelowVersion).isEqualTo(expected.getMergeBelowVersion());
    assertThat(reader.order).isEqualTo(expected.getOrder());
    assertThat(reader.writerVersion).isEqualTo(expected.getWriterVersion());
    assertThat(reader.priority).isEqualTo(expected.getPriority());
    assertThat(reader.mergedWrites).isEqualTo(expected.getMergedWrites());
    assertThat(reader.revokedSequence).isEqualTo(expected.getRevokedSequence());
    assertThat(reader.hasRange).isEqualTo(expected.hasRange());
    assertThat(reader.minJoinableSequence).isEqualTo(expected.getMinJoinableSequence());
    assertThat(reader.derivations).isEqualTo(expected.getDerivations());
    assertThat(reader.parseToken()).isEqualTo(EntryBatches.getCommandToken(reader.shard, expected));
  }

  @Test
  void refusesDamagedBatchOnlyAsInvalidArgument() {
    int refusalCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] bytes = drawMessage(EntryBatch.newBuilder().setShard(1)).toByteArray();
      if (bytes.length > 0) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      try {
        reader.openBatch(random.nextInt(4) == 0 ? Arrays.copyOf(bytes, bytes.length / 2) : bytes);
        for (int index = 0; index < reader.commandCount; index++) {
          reader.readCommand(index);
        }
      } catch (PhasegateException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        refusalCount++;
      }
    }
    assertThat(refusalCount).isPositive();
  }

  @Test
  void checksEpochAgainAfterFenceIsRaised() {
    reader.openBatch(
        EntryBatch.newBuilder()
            .addCommands(
                EntryCommand.newBuilder().setHeader(RequestHeader.newBuilder().setEpoch(2)))
            .build()
            .toByteArray());
    reader.readCommand(0);
    reader.checkEpoch(FleetState.newBuilder().setEpoch(2).build());

    assertThatThrownBy(() -> reader.checkEpoch(FleetState.newBuilder().setEpoch(3).build()))
        .hasMessageContaining("STALE_EPOCH");
  }

  @Test
  void writesRepliesThatGeneratedParserReads() throws InvalidProtocolBufferException {
    for (int trial = 0; trial < 300; trial++) {
      EntryBatchResponse.Builder expected = EntryBatchResponse.newBuilder();
      writer.clearResponse();
      for (int count = random.nextInt(10); count > 0; count--) {
        byte[] envelope = drawBytes(1 << random.nextInt(1, trial % 50 == 0 ? 23 : 18));
        EntryReply reply =
            EntryReply.newBuilder()
                .setOrder(WriteOrders.createOrder(drawNumber(), drawNumber(), drawNumber()))
                .setEnvelope(ByteString.copyFrom(envelope))
                .setRevision(drawNumber())
                .setApplied(random.nextBoolean())
                .setTtlMillis(drawNumber())
                .build();
        expected.addReplies(reply);
        writer.beginReply();
        writer.writeFlag(EntryReply.DELETED_FIELD_NUMBER, true);
        writer.clearReply();
        writer.writeBytes(
            EntryReply.ENVELOPE_FIELD_NUMBER, ByteBuffer.wrap(envelope), 0, envelope.length);
        writer.writeOrder(EntryReply.ORDER_FIELD_NUMBER, reply.getOrder());
        writer.writeFixed64(EntryReply.REVISION_FIELD_NUMBER, reply.getRevision());
        writer.writeFlag(EntryReply.APPLIED_FIELD_NUMBER, reply.getApplied());
        writer.writeNumber(EntryReply.TTL_MILLIS_FIELD_NUMBER, reply.getTtlMillis());
        writer.endReply();
      }

      assertThat(EntryBatchResponse.parseFrom(writer.copyBytes())).isEqualTo(expected.build());
    }
  }
}
