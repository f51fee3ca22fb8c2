package io.phasegate.internal.client.cache;

import com.google.protobuf.CodedOutputStream;
import io.phasegate.core.format.Format;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.EntryCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Serializes the READ commands of one session and format, which differ only in their keys.
 * Thread-safe.
 */
final class ReadEncoder {
  /** The fields before and after the key. */
  private static final class Template {
    final Attempt attempt;
    final byte[] prefix;
    final byte[] suffix;

    Template(Attempt attempt, Format<?> format) {
      EntryCommand.Builder command =
          CacheQuorum.createCommand(EntryCommand.Kind.READ, attempt, format);
      this.attempt = attempt;
      this.prefix =
          command.clone().clearReadableVersions().clearOmittedNodeId().build().toByteArray();
      this.suffix =
          command.clearKind().clearHeader().clearGeneration().clearFormat().build().toByteArray();
    }
  }

  private final Format<?> format;
  private volatile @Nullable Template template;

  ReadEncoder(Format<?> format) {
    this.format = format;
  }

  @SuppressWarnings("ReferenceEquality") // A session has one attempt object for each epoch.
  EncodedCommand encodeRead(Attempt attempt, String key) {
    Limits.checkKey(key);
    Template current = template;
    if (current == null || current.attempt != attempt) {
      current = new Template(attempt, format);
      template = current;
    }
    byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
    byte[] bytes =
        new byte
            [current.prefix.length
                + CodedOutputStream.computeByteArraySize(EntryCommand.KEY_FIELD_NUMBER, keyBytes)
                + current.suffix.length];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      output.writeRawBytes(current.prefix);
      output.writeByteArray(EntryCommand.KEY_FIELD_NUMBER, keyBytes);
      output.writeRawBytes(current.suffix);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new EncodedCommand(EntryCommand.Kind.READ, bytes);
  }
}
