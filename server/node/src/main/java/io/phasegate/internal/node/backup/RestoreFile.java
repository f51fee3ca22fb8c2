package io.phasegate.internal.node.backup;

import io.phasegate.internal.consensus.ChecksummedFile;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.RestoreIdentity;
import java.nio.file.Path;
import java.util.Optional;

/** Stores a node's {@link RestoreIdentity}. Methods block. */
public record RestoreFile(Disk disk, Path dataDirectory) {
  /** It has a token only because the file must not be empty. */
  public static final RestoreIdentity UNRESTORED =
      RestoreIdentity.newBuilder().setState(RestoreIdentity.State.UNRESTORED).addTokens(0).build();

  /**
   * Returns empty if the file is corrupt, or if release 0.4.0 has run on the directory without
   * writing or resolving it. That release may have joined any restore.
   */
  public Optional<RestoreIdentity> readIdentity() {
    boolean hasOpenedReplicas = disk.exists(dataDirectory.resolve("raft/transfers"));
    return getFile()
        .readContents()
        .map(contents -> Messages.parseMessage(RestoreIdentity.parser(), contents))
        .filter(
            identity -> identity.getState() != RestoreIdentity.State.PENDING || !hasOpenedReplicas);
  }

  public void writeIdentity(RestoreIdentity identity) {
    getFile().replaceContents(identity.toByteString());
  }

  private ChecksummedFile getFile() {
    return new ChecksummedFile(disk, dataDirectory.resolve("restore-identity"));
  }
}
