package io.phasegate.internal.store.replicated;

import io.phasegate.internal.store.replicated.protocol.PackedRecords;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of one format that have the same version and residual versions. Each group has its
 * own key prefix, so a backfill reads only the records that it must convert, with no separate
 * index, and writes them to a key range that the old records do not overlap. Staging divides such
 * records further, by generation.
 */
final class VersionGroup {
  /** Set in the residual count of a key that has a generation. Generation 0 is not encoded. */
  private static final int GENERATION_FLAG = 0x80;

  private final String format;
  private final int version;
  private final List<Integer> residualVersions;
  private final long generation;
  private final byte[] id;
  private final KeySpace recordKeys;
  private final KeySpace pageKeys;

  VersionGroup(String format, int version, List<Integer> residualVersions, long generation) {
    this.generation = generation;
    this.format = format;
    this.version = version;
    this.residualVersions = List.copyOf(residualVersions);
    ByteBuffer versions = ByteBuffer.allocate(1 + Integer.BYTES * (1 + residualVersions.size()));
    versions
        .putInt(version)
        .put((byte) (residualVersions.size() | (generation == 0 ? 0 : GENERATION_FLAG)));
    residualVersions.forEach(versions::putInt);
    byte[] prefix = Keys.concatenate(Keys.encodeName(format), versions.array());
    this.id = generation == 0 ? prefix : Keys.concatenate(prefix, Keys.encodeLong(generation));
    this.recordKeys = new KeySpace(Keys.createKey(Keys.RECORD, id));
    this.pageKeys = new KeySpace(Keys.createKey(Keys.PAGE, id));
  }

  static VersionGroup fromSource(String format, PackedRecords source) {
    return new VersionGroup(
        format, source.getVersion(), source.getResidualVersionsList(), source.getGeneration());
  }

  static VersionGroup parseCountKey(byte[] key) {
    ByteBuffer parts = Keys.wrapParts(key);
    String format = Keys.readName(parts);
    int version = parts.getInt();
    int residualCount = Byte.toUnsignedInt(parts.get()) & ~GENERATION_FLAG;
    List<Integer> residualVersions = Stream.generate(parts::getInt).limit(residualCount).toList();
    return new VersionGroup(
        format, version, residualVersions, parts.hasRemaining() ? parts.getLong() : 0);
  }

  String getFormat() {
    return format;
  }

  int getVersion() {
    return version;
  }

  List<Integer> getResidualVersions() {
    return residualVersions;
  }

  long getGeneration() {
    return generation;
  }

  boolean hasVersions(int otherVersion, List<Integer> otherResidualVersions) {
    return version == otherVersion && residualVersions.equals(otherResidualVersions);
  }

  byte[] createCountKey() {
    return Keys.createKey(Keys.GROUP_COUNT, id);
  }

  KeySpace getRecordKeys() {
    return recordKeys;
  }

  KeySpace getPageKeys() {
    return pageKeys;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VersionGroup group && Arrays.equals(id, group.id);
  }

  @Override
  public int hashCode() {
    return format.hashCode() * 31 + version;
  }
}
