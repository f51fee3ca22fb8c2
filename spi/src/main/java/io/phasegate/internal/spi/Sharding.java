package io.phasegate.internal.spi;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/** Maps keys to shards. Stored data depends on this function, so it never changes. */
public final class Sharding {
  private Sharding() {}

  /**
   * Returns the shard of {@code key}. If the key has a non-empty tag in braces, only the tag is
   * hashed, so {@code {user7}:cart} and {@code user7} share a shard and can be written atomically.
   */
  public static int getShard(String key, int shardCount) {
    int tagStart = key.indexOf('{') + 1;
    int tagEnd = tagStart == 0 ? 0 : key.indexOf('}', tagStart);
    CRC32C checksum = new CRC32C();
    checksum.update(
        (tagEnd > tagStart ? key.substring(tagStart, tagEnd) : key)
            .getBytes(StandardCharsets.UTF_8));
    // CRC is linear; the multiplication spreads keys that differ in few bits.
    return (int) (((checksum.getValue() * 0x9E3779B97F4A7C15L) >>> 32) % shardCount);
  }
}
