package io.phasegate.internal.rpc.tls;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;

/**
 * The certificate and key of one role, and the cluster's certificate authority. A certificate names
 * a role, not a host: only the certificates of nodes are valid for a server.
 */
public final class TlsCredentials {
  static final String AUTHORITY_NAME = "ca";
  private static final String PROTOCOL = "TLSv1.3";

  private final SslContext clientContext;
  private final SslContext serverContext;

  private TlsCredentials(File authority, File certificate, File key) throws SSLException {
    clientContext =
        SslContextBuilder.forClient()
            .keyManager(certificate, key)
            .trustManager(authority)
            .protocols(PROTOCOL)
            .endpointIdentificationAlgorithm(null)
            .build();
    serverContext =
        SslContextBuilder.forServer(certificate, key)
            .trustManager(authority)
            .protocols(PROTOCOL)
            .clientAuth(ClientAuth.REQUIRE)
            .build();
  }

  private TlsCredentials(SslContext clientContext, SslContext serverContext) {
    this.clientContext = clientContext;
    this.serverContext = serverContext;
  }

  /** Returns credentials that accept connections as these do, and connect as {@code client}. */
  public TlsCredentials withClientCertificate(TlsCredentials client) {
    return new TlsCredentials(client.clientContext, serverContext);
  }

  /** Reads {@code ca.crt}, {@code ROLE.crt} and {@code ROLE.key} from {@code tlsDirectory}. */
  public static TlsCredentials load(Path tlsDirectory, Role role) {
    try {
      return new TlsCredentials(
          requireFile(tlsDirectory, AUTHORITY_NAME + ".crt"),
          requireFile(tlsDirectory, getName(role) + ".crt"),
          requireFile(tlsDirectory, getName(role) + ".key"));
    } catch (SSLException | IllegalArgumentException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "tlsDirectory=" + tlsDirectory + " is invalid: " + e.getMessage());
    }
  }

  private static File requireFile(Path tlsDirectory, String fileName) {
    Path file = tlsDirectory.resolve(fileName);
    if (!Files.isReadable(file)) {
      throw new IllegalArgumentException(
          "cannot read " + fileName + "; `phasegate cluster init` creates it");
    }
    return file.toFile();
  }

  public SslHandler createClientHandler(ByteBufAllocator allocator) {
    return clientContext.newHandler(allocator);
  }

  public SslHandler createServerHandler(ByteBufAllocator allocator) {
    return serverContext.newHandler(allocator);
  }

  /** Creates a server engine for use outside the transport, such as by the HTTP server. */
  public SSLEngine createServerEngine() {
    return createServerHandler(ByteBufAllocator.DEFAULT).engine();
  }

  /** Returns the role in the verified certificate of the other end of {@code session}. */
  public static Role getPeerRole(SSLSession session) throws SSLPeerUnverifiedException {
    for (Role role : Role.values()) {
      if (getSubject(getName(role)).equals(session.getPeerPrincipal())) {
        return role;
      }
    }
    throw new SSLPeerUnverifiedException(
        "subject=" + session.getPeerPrincipal() + " names no role");
  }

  static String getName(Role role) {
    return role.name().toLowerCase(Locale.ROOT);
  }

  static X500Principal getSubject(String name) {
    return new X500Principal("CN=phasegate-" + name);
  }
}
