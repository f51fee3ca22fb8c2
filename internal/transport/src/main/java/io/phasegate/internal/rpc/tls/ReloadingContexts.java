package io.phasegate.internal.rpc.tls;

import io.phasegate.rpc.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TLS contexts of one role's latest valid files. It reads them for each new connection, so a
 * replaced file needs no signal and no delay; see journal/certificate-rotation.md. Thread-safe.
 */
final class ReloadingContexts {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingContexts.class);

  /** Rejected files can become valid with no change, when their certificate's validity begins. */
  private static final long RETRY_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Path tlsDirectory;
  private final Role role;
  private TlsFiles.Contexts contexts;
  private TlsFiles acceptedFiles;
  private long latestCheckNanos;

  /** Valid or not; null while a file is unreadable. */
  private @Nullable TlsFiles latestFiles;

  ReloadingContexts(Path tlsDirectory, Role role) throws IOException, CertificateException {
    this.tlsDirectory = tlsDirectory;
    this.role = role;
    TlsFiles files = TlsFiles.readFiles(tlsDirectory, role);
    contexts = files.createContexts();
    acceptedFiles = files;
    latestFiles = files;
  }

  synchronized TlsFiles.Contexts getContexts() {
    TlsFiles previousFiles = latestFiles;
    latestFiles = null;
    try {
      TlsFiles files = TlsFiles.readFiles(tlsDirectory, role);
      latestFiles = files;
      if (!files.equals(acceptedFiles)
          && (!files.equals(previousFiles)
              || System.nanoTime() - latestCheckNanos >= RETRY_INTERVAL_NANOS)) {
        latestCheckNanos = System.nanoTime();
        TlsFiles.Contexts created = files.createContexts();
        files.checkHandshake(created, role);
        contexts = created;
        acceptedFiles = files;
        LOGGER.info(
            "Reloaded the certificates of role={} from tlsDirectory={}", role, tlsDirectory);
      }
    } catch (IOException | CertificateException | IllegalArgumentException e) {
      if (!Objects.equals(latestFiles, previousFiles)) {
        LOGGER.warn(
            "Keeping the former certificates of role={}, because tlsDirectory={} is invalid: {}",
            role,
            tlsDirectory,
            e.getMessage());
      }
    }
    return contexts;
  }
}
