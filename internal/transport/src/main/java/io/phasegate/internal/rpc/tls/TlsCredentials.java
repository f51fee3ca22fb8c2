package io.phasegate.internal.rpc.tls;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.Locale;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;

/**
 * The certificate and key of one role, and the cluster's certificate authority. A certificate names
 * a role, not a host: only the certificates of nodes are valid for a server.
 */
public final class TlsCredentials {
  static final String AUTHORITY_NAME = "ca";

  private final ReloadingContexts clientContexts;
  private final ReloadingContexts serverContexts;

  private TlsCredentials(ReloadingContexts clientContexts, ReloadingContexts serverContexts) {
    this.clientContexts = clientContexts;
    this.serverContexts = serverContexts;
  }

  /** Returns credentials that accept connections as these do, and connect as {@code client}. */
  public TlsCredentials withClientCertificate(TlsCredentials client) {
    return new TlsCredentials(client.clientContexts, serverContexts);
  }

  /**
   * Reads {@code ca.crt}, {@code ROLE.crt} and {@code ROLE.key} from {@code tlsDirectory}. Each new
   * connection uses their latest valid contents.
   */
  public static TlsCredentials load(Path tlsDirectory, Role role) {
    try {
      ReloadingContexts contexts = new ReloadingContexts(tlsDirectory, role);
      return new TlsCredentials(contexts, contexts);
    } catch (IOException | CertificateException | IllegalArgumentException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "tlsDirectory=" + tlsDirectory + " is invalid: " + e.getMessage());
    }
  }

  public SslHandler createClientHandler(ByteBufAllocator allocator) {
    return clientContexts.getContexts().client().newHandler(allocator);
  }

  public SslHandler createServerHandler(ByteBufAllocator allocator) {
    return serverContexts.getContexts().server().newHandler(allocator);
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
