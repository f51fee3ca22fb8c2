package io.phasegate.internal.format.merge;

import com.google.protobuf.InvalidProtocolBufferException;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.Residual;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The fields of newer versions that one write has erased from their residuals. Immutable. */
public final class ErasedFields {
  private record Field(int version, List<String> path) {}

  private final int writerVersion;
  private final Set<Field> fields;

  /** {@code written} has replaced {@code previous}, in a build whose newest version is given. */
  public ErasedFields(int writerVersion, Envelope previous, Envelope written) {
    this.writerVersion = writerVersion;
    fields = listFields(previous);
    fields.removeAll(listFields(written));
  }

  /**
   * Returns whether any write of a build with that newest version can erase from {@code record}.
   */
  public static boolean isErasable(int writerVersion, Envelope record) {
    return record.getResidualsList().stream()
        .anyMatch(
            residual -> residual.getVersion() > writerVersion && residual.getHasDependencies());
  }

  public boolean isEmpty() {
    return fields.isEmpty();
  }

  public boolean isAnyFieldIn(Envelope record) {
    return !Collections.disjoint(fields, listFields(record));
  }

  private Set<Field> listFields(Envelope record) {
    Set<Field> listed = new HashSet<>();
    for (Residual residual : record.getResidualsList()) {
      if (residual.getVersion() > writerVersion) {
        parseData(residual)
            .getFieldsList()
            .forEach(field -> listed.add(new Field(residual.getVersion(), field.getPathList())));
      }
    }
    return listed;
  }

  private static ResidualData parseData(Residual residual) {
    try {
      return ResidualData.parseFrom(residual.getData());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
