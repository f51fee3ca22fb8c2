package io.phasegate.internal.postgres.jdbc;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** Reads the column types that JDBC has no getter for. */
public final class ResultColumns {
  private ResultColumns() {}

  /** Parses a bytea column. NULL is the empty message. */
  public static <T> T readMessage(ResultSet row, int column, Parser<T> parser) throws SQLException {
    try {
      return parser.parseFrom(requireNonNullElse(row.getBytes(column), new byte[0]));
    } catch (InvalidProtocolBufferException e) {
      throw new PhasegateException(
          ErrorCode.INTERNAL,
          "column=" + row.getMetaData().getColumnName(column) + " is corrupt: " + e.getMessage());
    }
  }

  public static <T> List<T> readList(ResultSet row, int column, Class<T[]> arrayType)
      throws SQLException {
    return List.of(arrayType.cast(row.getArray(column).getArray()));
  }

  /** Reads the version, the payload and the residuals, starting at {@code firstColumn}. */
  public static Envelope readEnvelope(ResultSet row, int firstColumn) throws SQLException {
    int version = row.getInt(firstColumn);
    byte[] payload = row.getBytes(firstColumn + 1);
    if (payload == null) {
      throw new PhasegateException(
          ErrorCode.LAGGING,
          "a row has version=" + version + ", which has no columns at the fence");
    }
    Envelope.Builder envelope =
        Envelope.newBuilder()
            .setVersion(version)
            .setPayload(UnsafeByteOperations.unsafeWrap(payload));
    if (row.getBytes(firstColumn + 2) != null) {
      envelope
          .mergeFrom(readMessage(row, firstColumn + 2, Envelope.parser()))
          .clearHiddenFieldsDigest();
    }
    return envelope.build();
  }
}
