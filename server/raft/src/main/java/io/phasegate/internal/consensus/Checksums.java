package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import java.util.zip.CRC32C;

/** The checksum of state files, attachments and snapshot chunks. */
public final class Checksums {
  private Checksums() {}

  public static int computeCrc32c(ByteString data) {
    CRC32C checksum = new CRC32C();
    data.asReadOnlyByteBufferList().forEach(checksum::update);
    return (int) checksum.getValue();
  }
}
