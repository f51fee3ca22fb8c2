package io.phasegate.internal.rpc.tls;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.phasegate.rpc.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;

/** The contents of one role's files at one time. */
record TlsFiles(ByteString authorities, ByteString certificate, ByteString key) {
  private static final String PROTOCOL = "TLSv1.3";

  record Contexts(SslContext client, SslContext server) {}

  static TlsFiles readFiles(Path tlsDirectory, Role role) throws IOException {
    String name = TlsCredentials.getName(role);
    return new TlsFiles(
        readFile(tlsDirectory.resolve(TlsCredentials.AUTHORITY_NAME + ".crt")),
        readFile(tlsDirectory.resolve(name + ".crt")),
        readFile(tlsDirectory.resolve(name + ".key")));
  }

  private static ByteString readFile(Path file) throws IOException {
    if (!Files.isReadable(file)) {
      throw new IOException(
          "cannot read "
              + file.getFileName()
              + "; `phasegate cluster init` creates it in a new tlsDirectory, which must replace one of a release up to 0.3.0");
    }
    return ByteString.copyFrom(Files.readAllBytes(file));
  }

  Contexts createContexts() throws SSLException, CertificateException {
    X509Certificate[] trusted = parseAuthorities();
    return new Contexts(
        createClientBuilder().trustManager(trusted).build(),
        SslContextBuilder.forServer(certificate.newInput(), key.newInput())
            .trustManager(trusted)
            .protocols(PROTOCOL)
            .clientAuth(ClientAuth.REQUIRE)
            .build());
  }

  /** Netty's parser would ignore a truncated last certificate, and so drop that authority. */
  private X509Certificate[] parseAuthorities() throws CertificateException {
    X509Certificate[] trusted =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(authorities.newInput())
            .toArray(new X509Certificate[0]);
    if (trusted.length == 0) {
      // Netty would then trust the JVM's default authorities.
      throw new CertificateException("ca.crt has no certificate");
    }
    return trusted;
  }

  private SslContextBuilder createClientBuilder() {
    return SslContextBuilder.forClient()
        .keyManager(certificate.newInput(), key.newInput())
        .protocols(PROTOCOL)
        .endpointIdentificationAlgorithm(null);
  }

  /**
   * Throws unless a peer with the same {@code ca.crt} accepts the certificate and key as {@code
   * role}. A handshake in memory makes the same checks as that peer.
   */
  void checkHandshake(Contexts contexts, Role role) throws SSLException {
    // Only the certificate of a node is valid for the server's end.
    SslContext clientContext =
        role.isServer()
            ? contexts.client()
            : createClientBuilder().trustManager(InsecureTrustManagerFactory.INSTANCE).build();
    SslHandler serverHandler = contexts.server().newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel server = new EmbeddedChannel(serverHandler);
    EmbeddedChannel client =
        new EmbeddedChannel(clientContext.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (transferRecords(client, server)) {
        transferRecords(server, client);
      }
      Role actualRole = TlsCredentials.getPeerRole(serverHandler.engine().getSession());
      if (actualRole != role) {
        throw new SSLException("the certificate has role=" + actualRole);
      }
    } catch (DecoderException e) {
      throw new SSLException(
          "the certificate is not valid now, or does not match ca.crt or the key: "
              + e.getMessage(),
          e);
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  /** Returns whether {@code sender} had written any. */
  private static boolean transferRecords(EmbeddedChannel sender, EmbeddedChannel receiver) {
    boolean hasRecords = !sender.outboundMessages().isEmpty();
    for (ByteBuf bytes = sender.readOutbound(); bytes != null; bytes = sender.readOutbound()) {
      receiver.writeInbound(bytes);
    }
    return hasRecords;
  }

  /** Omits the key. */
  @Override
  public String toString() {
    return "TlsFiles";
  }
}
