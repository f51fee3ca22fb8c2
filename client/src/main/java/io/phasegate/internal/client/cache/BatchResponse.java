package io.phasegate.internal.client.cache;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.RemovalPosition;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A serialized {@link EntryBatchResponse}, whose replies are parsed on demand. The replicas mostly
 * send equal replies, of which one is parsed. Immutable.
 */
final class BatchResponse {
  private static final int REPLY_TAG =
      EntryBatchResponse.REPLIES_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int TOKEN_TAG =
      EntryBatchResponse.TOKEN_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int FAILURE_TAG =
      EntryReply.FAILURE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  final int replyCount;
  final @Nullable FillToken token;
  private final byte[] bytes;

  /** The start and the end of each reply. */
  private final int[] offsets;

  private BatchResponse(byte[] bytes, int[] offsets, int replyCount, @Nullable FillToken token) {
    this.bytes = bytes;
    this.offsets = offsets;
    this.replyCount = replyCount;
    this.token = token;
  }

  /** Throws INTERNAL unless {@code bytes} have {@code commandCount} replies. */
  static BatchResponse parseResponse(byte[] bytes, int commandCount) {
    int[] offsets = new int[2 * commandCount];
    int replyCount = 0;
    FillToken token = null;
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (tag == REPLY_TAG && replyCount++ < commandCount) {
          int length = input.readRawVarint32();
          offsets[2 * replyCount - 2] = input.getTotalBytesRead();
          input.skipRawBytes(length);
          offsets[2 * replyCount - 1] = input.getTotalBytesRead();
        } else if (tag == TOKEN_TAG) {
          token = input.readMessage(FillToken.parser(), ExtensionRegistryLite.getEmptyRegistry());
        } else {
          input.skipField(tag);
        }
      }
    } catch (IOException e) {
      throw createMalformedError(e);
    }
    if (replyCount != commandCount) {
      throw PhasegateException.createUnknownOutcome(
          ErrorCode.INTERNAL,
          "a cache replica returned replyCount="
              + replyCount
              + " for commandCount="
              + commandCount);
    }
    return new BatchResponse(bytes, offsets, replyCount, token);
  }

  /** Returns a response in which every command has {@code failure}. */
  static BatchResponse createFailure(Failure failure, int commandCount) {
    byte[] bytes = EntryReply.newBuilder().setFailure(failure).build().toByteArray();
    int[] offsets = new int[2 * commandCount];
    Arrays.setAll(offsets, index -> index % 2 * bytes.length);
    return new BatchResponse(bytes, offsets, commandCount, null);
  }

  /** Returns the failure of the first command. A reply with a failure has no other field. */
  @Nullable Failure findFirstFailure() {
    return replyCount > 0 && offsets[0] < offsets[1] && bytes[offsets[0]] == FAILURE_TAG
        ? parseReply(0).getFailure()
        : null;
  }

  boolean hasEqualReply(BatchResponse other, int index) {
    return Arrays.equals(
        bytes,
        offsets[2 * index],
        offsets[2 * index + 1],
        other.bytes,
        other.offsets[2 * index],
        other.offsets[2 * index + 1]);
  }

  EntryReply parseReply(int index) {
    try {
      CodedInputStream input =
          UnsafeByteOperations.unsafeWrap(
                  bytes, offsets[2 * index], offsets[2 * index + 1] - offsets[2 * index])
              .newCodedInput();
      input.enableAliasing(true);
      return EntryReply.parser().parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      return EntryReply.newBuilder().setFailure(createMalformedError(e).getFailure()).build();
    }
  }

  /** Parses the whole response, for the rare replies that need them. */
  List<RemovalPosition> parseRemovalPositions() {
    return Messages.parseMessage(
            EntryBatchResponse.parser(), UnsafeByteOperations.unsafeWrap(bytes))
        .getRemovalPositionsList();
  }

  private static PhasegateException createMalformedError(IOException cause) {
    return PhasegateException.createUnknownOutcome(
        ErrorCode.INTERNAL, "malformed response of a cache replica: " + cause.getMessage());
  }
}
