package io.phasegate.store.replicated;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of one format that have the same version and residual versions. Each group has its
 * own key prefix, so a backfill reads only the records that it must convert, with no separate
 * index, and writes them to a key range that the old records do not overlap.
 */
final class VersionGroup {
  private final String format;
  private final int version;
  private final List<Integer> residualVersions;
  private final byte[] id;
  private final KeySpace recordKeys;
  private final KeySpace pageKeys;

  VersionGroup(String format, int version, List<Integer> residualVersions) {
    this.format = format;
    this.version = version;
    this.residualVersions = List.copyOf(residualVersions);
    ByteBuffer versions = ByteBuffer.allocate(1 + Integer.BYTES * (1 + residualVersions.size()));
    versions.putInt(version).put((byte) residualVersions.size());
    residualVersions.forEach(versions::putInt);
    this.id = Keys.concatenate(Keys.encodeName(format), versions.array());
    this.recordKeys = new KeySpace(Keys.createKey(Keys.RECORD, id));
    this.pageKeys = new KeySpace(Keys.createKey(Keys.PAGE, id));
  }

  static VersionGroup parseCountKey(byte[] key) {
    ByteBuffer parts = Keys.wrapParts(key);
    String format = Keys.readName(parts);
    int version = parts.getInt();
    return new VersionGroup(
        format, version, Stream.generate(parts::getInt).limit(parts.get()).toList());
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
