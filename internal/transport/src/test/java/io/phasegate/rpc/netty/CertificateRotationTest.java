package io.phasegate.rpc.netty;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import io.phasegate.core.config.Address;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.tls.CertificateAuthority;
import io.phasegate.internal.rpc.tls.TlsCredentials;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replaces the files of a running node and application, which each have their own directory. */
class CertificateRotationTest extends TransportFixture {
  @TempDir Path oldDirectory;
  @TempDir Path newDirectory;
  @TempDir Path nodeDirectory;
  @TempDir Path applicationDirectory;
  private Address nodeAddress;
  private Transport application;
  private String bothAuthorities;

  @BeforeEach
  void startProcesses() throws IOException {
    CertificateAuthority.createCertificates(oldDirectory);
    CertificateAuthority.createCertificates(newDirectory);
    bothAuthorities =
        Files.readString(oldDirectory.resolve("ca.crt"))
            + Files.readString(newDirectory.resolve("ca.crt"));
    copyFiles(oldDirectory, nodeDirectory, "ca.crt", "table.crt", "table.key");
    copyFiles(oldDirectory, applicationDirectory, "ca.crt", "application.crt", "application.key");
    nodeAddress = startTransport(nodeDirectory, Role.TABLE).listen(ANY_PORT, handlers).getAddress();
    application = startTransport(applicationDirectory, Role.APPLICATION);
  }

  @Test
  void everyStepOfARotationKeepsOpenAndNewConnections() throws IOException {
    RpcChannel openChannel = application.openChannel(nodeAddress);
    assertServing(openChannel);
    assertRefused(newDirectory);

    for (Path directory : List.of(nodeDirectory, applicationDirectory)) {
      Files.writeString(directory.resolve("ca.crt"), bothAuthorities);
      assertNewConnectionServes();
    }
    copyFiles(newDirectory, nodeDirectory, "table.crt", "table.key");
    assertNewConnectionServes();
    copyFiles(newDirectory, applicationDirectory, "application.crt", "application.key");
    assertNewConnectionServes();
    for (Path directory : List.of(nodeDirectory, applicationDirectory)) {
      copyFiles(newDirectory, directory, "ca.crt");
      assertNewConnectionServes();
    }

    assertServing(openChannel);
    assertServing(startTransport(newDirectory, Role.OPERATOR).openChannel(nodeAddress));
    Files.writeString(oldDirectory.resolve("ca.crt"), bothAuthorities);
    assertRefused(oldDirectory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ca.crt",
        "table.crt",
        "table.key",
        "table.crt table.key",
        "application.crt",
        "application.key",
        "application.crt application.key"
      })
  void ignoresFilesThatDoNotMatchTheOthers(String fileNames) throws IOException {
    copyFiles(newDirectory, nodeDirectory, fileNames.split(" "));
    copyFiles(newDirectory, applicationDirectory, fileNames.split(" "));

    assertNewConnectionServes();
    assertServing(startTransport(oldDirectory, Role.OPERATOR).openChannel(nodeAddress));
  }

  @Test
  void loadsARejectedCertificateOnceItsValidityBegins(@TempDir Path futureDirectory)
      throws Exception {
    Instant notBefore = Instant.now().plusSeconds(3);
    CertificateAuthority.createCertificates(futureDirectory, notBefore);
    copyFiles(futureDirectory, nodeDirectory, "ca.crt", "table.crt", "table.key");
    // The node reads the files for this connection.
    callMethod(application.openChannel(nodeAddress), ECHO).exceptionally(error -> null).join();

    // A rejection just before notBefore is checked again 1 s later.
    Thread.sleep(Math.max(0, Duration.between(Instant.now(), notBefore).toMillis()) + 1100);

    assertServing(startTransport(futureDirectory, Role.OPERATOR).openChannel(nodeAddress));
  }

  @Test
  @ExpectedToFail(
      value = "an open connection is not verified again",
      withExceptions = AssertionError.class)
  void refusesOpenConnectionOfAuthorityThatWasRemoved() throws IOException {
    RpcChannel openChannel = application.openChannel(nodeAddress);
    assertServing(openChannel);
    copyFiles(newDirectory, nodeDirectory, "ca.crt", "table.crt", "table.key");
    assertRefused(oldDirectory);

    assertFailure(callMethod(openChannel, ECHO), ErrorCode.UNAVAILABLE);
  }

  @Test
  void ignoresThePairOfAnotherRole() throws IOException {
    for (String extension : List.of(".crt", ".key")) {
      Files.copy(
          oldDirectory.resolve("application" + extension),
          nodeDirectory.resolve("table" + extension),
          REPLACE_EXISTING);
    }

    assertNewConnectionServes();
  }

  @ParameterizedTest
  @CsvSource({"ca.crt, 0", "ca.crt, 0.75", "table.crt, 0.5", "table.key, 0.5", "table.key, 0"})
  void ignoresATruncatedOrMissingFile(String fileName, double keptShare) throws IOException {
    Files.writeString(nodeDirectory.resolve("ca.crt"), bothAuthorities);
    Files.writeString(newDirectory.resolve("ca.crt"), bothAuthorities);
    assertNewConnectionServes();
    Path file = nodeDirectory.resolve(fileName);
    String contents = Files.readString(file);

    Files.writeString(file, contents.substring(0, (int) (contents.length() * keptShare)));
    assertServing(startTransport(newDirectory, Role.OPERATOR).openChannel(nodeAddress));
    Files.delete(file);
    assertNewConnectionServes();
  }

  private void assertNewConnectionServes() {
    try (RpcChannel channel = application.openChannel(nodeAddress)) {
      assertServing(channel);
    }
  }

  private void assertRefused(Path clientDirectory) {
    assertFailure(
        callMethod(startTransport(clientDirectory, Role.OPERATOR).openChannel(nodeAddress), ECHO),
        ErrorCode.UNAVAILABLE);
  }

  private Transport startTransport(Path tlsDirectory, Role role) {
    return createTransport(TlsCredentials.load(tlsDirectory, role));
  }

  private static void copyFiles(Path source, Path target, String... fileNames) throws IOException {
    for (String fileName : fileNames) {
      Files.copy(source.resolve(fileName), target.resolve(fileName), REPLACE_EXISTING);
    }
  }
}
