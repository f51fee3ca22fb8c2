package io.phasegate.internal.consensus;

import static io.phasegate.internal.consensus.AttachmentFiles.MAX_UNSYNCED_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.simulator.SimulatedDisk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AttachmentFilesTest {
  private static final Path DIRECTORY = Path.of("/attachments");

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedDisk disk = new SimulatedDisk();
  private final AttachmentFiles files = new AttachmentFiles(disk, DIRECTORY, random::nextLong);

  @Test
  void keepsAttachmentOfSeveralSlicesThroughPowerLoss() {
    ByteString data = generateData(3 * MAX_UNSYNCED_BYTES + 1);
    Attachment attachment = files.appendAttachments(Map.of(1L, data)).get(0);

    disk.losePower(random);
    files.reopen();

    assertThat(files.readAttachment(attachment)).isEqualTo(data);
  }

  @Test
  void writesOneSliceBeforeEachSync() {
    files.appendAttachments(Map.of(1L, generateData(1)));
    disk.setSyncFailing(true);

    assertThatThrownBy(
            () -> files.appendAttachments(Map.of(2L, generateData(3 * MAX_UNSYNCED_BYTES))))
        .isInstanceOf(UncheckedIOException.class);

    assertThat(disk.countBytes(DIRECTORY)).isLessThan(MAX_UNSYNCED_BYTES + 100);
  }

  private ByteString generateData(int byteCount) {
    byte[] data = new byte[byteCount];
    random.nextBytes(data);
    return ByteString.copyFrom(data);
  }
}
