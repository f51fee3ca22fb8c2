package io.phasegate.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.protocol.LocatorRange;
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
  private final byte[] prefix;

  VersionGroup(String format, int version, List<Integer> residualVersions) {
    this.format = format;
    this.version = version;
    this.residualVersions = List.copyOf(residualVersions);
    ByteBuffer versions = ByteBuffer.allocate(1 + Integer.BYTES * (1 + residualVersions.size()));
    versions.putInt(version).put((byte) residualVersions.size());
    residualVersions.forEach(versions::putInt);
    this.prefix = Keys.createKey(Keys.RECORD, Keys.encodeName(format), versions.array());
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
    byte[] key = prefix.clone();
    key[0] = Keys.GROUP_COUNT;
    return key;
  }

  byte[] createRecordKey(ByteString locator) {
    byte[] key = Arrays.copyOf(prefix, prefix.length + locator.size());
    locator.copyTo(key, prefix.length);
    return key;
  }

  byte[] createEndKey(LocatorRange range) {
    return range.getEnd().isEmpty() ? Keys.getPrefixEnd(prefix) : createRecordKey(range.getEnd());
  }

  ByteString extractLocator(byte[] recordKey) {
    return UnsafeByteOperations.unsafeWrap(
        recordKey, prefix.length, recordKey.length - prefix.length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VersionGroup group && Arrays.equals(prefix, group.prefix);
  }

  @Override
  public int hashCode() {
    return format.hashCode() * 31 + version;
  }
}
