package io.phasegate.internal.postgres.table;

import com.google.protobuf.ByteString;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.protocol.Envelope;
import java.util.Arrays;

/**
 * Stores the digest of a put's hidden fields at the end of {@code phasegate_residuals}. The row's
 * revision follows it, so it is void after any other write.
 */
final class HiddenFieldDigests {
  private HiddenFieldDigests() {}

  /** Returns a serialized Envelope whose digest is {@code digest} and then {@code revision}. */
  static Sql encodeDigest(ByteString digest, Sql revision) {
    byte[] field =
        Envelope.newBuilder()
            .setHiddenFieldsDigest(digest.concat(ByteString.copyFrom(new byte[Long.BYTES])))
            .build()
            .toByteArray();
    return Sql.of(
        "($1::bytea || int8send($2))", Arrays.copyOf(field, field.length - Long.BYTES), revision);
  }

  /**
   * Returns whether the row {@code t} has {@code digest}. An application's trigger can have changed
   * the fields that the digest describes.
   */
  static Sql matchDigest(ByteString digest) {
    return Sql.of(
        """
        (coalesce(position($1 IN t.phasegate_residuals) > 0, false) AND NOT EXISTS (SELECT FROM pg_trigger
          WHERE tgrelid = t.tableoid AND NOT tgisinternal AND NOT starts_with(tgname, 'phasegate_')))
        """,
        encodeDigest(digest, Sql.of("t.phasegate_revision")));
  }
}
