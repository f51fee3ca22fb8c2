package io.phasegate.consensus;

import com.google.protobuf.ByteString;
import java.util.zip.CRC32C;

/** The checksum of state files and snapshot chunks. */
final class Checksums {
  private Checksums() {}

  static int computeCrc32c(ByteString data) {
    CRC32C checksum = new CRC32C();
    data.asReadOnlyByteBufferList().forEach(checksum::update);
    return (int) checksum.getValue();
  }
}
