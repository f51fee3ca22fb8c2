package io.phasegate.internal.rpc.tls;

import io.phasegate.rpc.Role;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Creates the certificates of a cluster. Requires Bouncy Castle's bcpkix on the class path. */
public final class CertificateAuthority {
  private static final Duration VALIDITY = Duration.ofDays(3650);

  /** It names no role, so only the HTTP paths that accept every certificate answer it. */
  private static final String MONITOR_NAME = "monitor";

  /** Backdates certificates, so that a machine whose clock is behind accepts them. */
  private static final Duration BACKDATING = Duration.ofDays(365);

  /** The names that an HTTP client can verify. RPC clients verify only the role. */
  private static final GeneralNames SERVER_NAMES =
      new GeneralNames(
          new GeneralName[] {
            new GeneralName(GeneralName.dNSName, "localhost"),
            new GeneralName(GeneralName.iPAddress, "127.0.0.1")
          });

  private CertificateAuthority() {}

  /**
   * Durably writes {@code ca.crt}, and a certificate and key per role and for monitoring, unless
   * {@code ca.crt} exists. The authority's own key is discarded, so nobody can issue a further
   * certificate.
   */
  public static void createCertificates(Path tlsDirectory) throws IOException {
    createCertificates(tlsDirectory, Instant.now().minus(BACKDATING));
  }

  /** Like {@link #createCertificates(Path)}, with a validity that begins at {@code notBefore}. */
  public static void createCertificates(Path tlsDirectory, Instant notBefore) throws IOException {
    Path authorityFile = tlsDirectory.resolve(TlsCredentials.AUTHORITY_NAME + ".crt");
    if (Files.exists(authorityFile)) {
      return;
    }
    Files.createDirectories(tlsDirectory);
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      KeyPair authorityKeys = generator.generateKeyPair();
      // OpenSSL, and so curl, tries only the first authority of a name in ca.crt.
      X500Principal issuer =
          TlsCredentials.getSubject(TlsCredentials.AUTHORITY_NAME + "-" + UUID.randomUUID());
      ContentSigner signer =
          new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
      Map<String, Boolean> isServerByName = new TreeMap<>(Map.of(MONITOR_NAME, false));
      for (Role role : Role.values()) {
        isServerByName.put(TlsCredentials.getName(role), role.isServer());
      }
      for (Map.Entry<String, Boolean> subject : isServerByName.entrySet()) {
        String name = subject.getKey();
        KeyPair keys = generator.generateKeyPair();
        KeyPurposeId[] purposes =
            subject.getValue()
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
        writePem(
            tlsDirectory.resolve(name + ".key"),
            "rw-------",
            new JcaPKCS8Generator(keys.getPrivate(), null));
        writePem(
            tlsDirectory.resolve(name + ".crt"),
            "rw-r--r--",
            createBuilder(issuer, TlsCredentials.getSubject(name), keys, notBefore)
                .addExtension(Extension.extendedKeyUsage, true, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, SERVER_NAMES)
                .build(signer));
      }
      // Appears last and whole, so that an interrupted run is repeated in full.
      Path temporaryFile = tlsDirectory.resolve(authorityFile.getFileName() + ".tmp");
      writePem(
          temporaryFile,
          "rw-r--r--",
          createBuilder(issuer, issuer, authorityKeys, notBefore)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .build(signer));
      syncPath(tlsDirectory);
      Files.move(temporaryFile, authorityFile, StandardCopyOption.ATOMIC_MOVE);
      syncPath(tlsDirectory);
      syncPath(tlsDirectory.resolve(".."));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException(
          "cannot create certificates in tlsDirectory=" + tlsDirectory, e);
    }
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, KeyPair keys, Instant notBefore) {
    return new JcaX509v3CertificateBuilder(
        issuer,
        new BigInteger(127, new SecureRandom()),
        Date.from(notBefore),
        Date.from(Instant.now().plus(VALIDITY)),
        subject,
        keys.getPublic());
  }

  private static void writePem(Path file, String permissions, Object content) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
    try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(content);
    }
    syncPath(file);
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(/* metaData= */ true);
    }
  }
}
