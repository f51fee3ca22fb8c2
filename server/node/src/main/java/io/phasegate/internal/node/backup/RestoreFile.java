package io.phasegate.internal.node.backup;

import io.phasegate.internal.config.RestoreIdentities;
import io.phasegate.internal.consensus.ChecksummedFile;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.RestoreIdentity;
import java.nio.file.Path;

/**
 * Stores a node's {@link RestoreIdentity}. A directory without the file descends from no restore.
 * Methods block.
 */
public record RestoreFile(Disk disk, Path dataDirectory) {
  /** Returns an unknown identity if the file is corrupt. */
  public RestoreIdentity readIdentity() {
    return disk.exists(getFile().path())
        ? getFile()
            .readContents()
            .map(contents -> Messages.parseMessage(RestoreIdentity.parser(), contents))
            .orElse(RestoreIdentities.UNKNOWN)
        : RestoreIdentity.getDefaultInstance();
  }

  public void writeIdentity(RestoreIdentity identity) {
    if (identity.getState() == RestoreIdentity.State.UNRESTORED) {
      disk.deleteRecursively(getFile().path());
    } else {
      getFile().replaceContents(identity.toByteString());
    }
  }

  private ChecksummedFile getFile() {
    return new ChecksummedFile(disk, dataDirectory.resolve("restore-identity"));
  }
}
