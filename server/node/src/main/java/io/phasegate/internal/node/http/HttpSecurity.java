package io.phasegate.internal.node.http;

import io.javalin.http.Context;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.internal.rpc.Loopback;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.rpc.tls.TlsCredentials;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import java.nio.file.Path;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/** Applies the rules of the RPC port to HTTP: mutual TLS with roles, or plaintext on loopback. */
final class HttpSecurity {
  private final @Nullable TlsCredentials credentials;

  HttpSecurity(@Nullable Path tlsDirectory, Role serverRole) {
    credentials = tlsDirectory == null ? null : TlsCredentials.load(tlsDirectory, serverRole);
  }

  ConnectionFactory[] createConnectionFactories(HttpConfiguration configuration) {
    HttpConnectionFactory http = new HttpConnectionFactory(configuration);
    if (credentials == null) {
      return new ConnectionFactory[] {http};
    }
    // A certificate names a role, not a host.
    configuration.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    return new ConnectionFactory[] {
      new SslConnectionFactory(createEngineFactory(credentials), http.getProtocol()), http
    };
  }

  private static SslContextFactory.Server createEngineFactory(TlsCredentials credentials) {
    return new SslContextFactory.Server() {
      @Override
      public SSLEngine newSSLEngine(String host, int port) {
        return credentials.createServerEngine();
      }
    };
  }

  /** Keeps a web page whose own name resolves to loopback from reading a plaintext port. */
  void checkHostHeader(Context request) {
    String host = request.req().getServerName();
    if (credentials == null && !Loopback.isLoopback(new Address(host, request.port()))) {
      throw new PhasegateException(
          ErrorCode.PERMISSION_DENIED,
          "host=" + host + " is not loopback, which plaintext requires");
    }
  }

  /** Throws PERMISSION_DENIED unless the client may call {@code method}. */
  void checkRole(Context request, RpcMethod<?, ?> method) throws SSLPeerUnverifiedException {
    if (credentials == null) {
      return;
    }
    Role role;
    try {
      role =
          TlsCredentials.getPeerRole(
              ServletContextRequest.getServletContextRequest(request.req())
                  .getConnectionMetaData()
                  .getConnection()
                  .getEndPoint()
                  .getSslSessionData()
                  .sslSession());
    } catch (SSLPeerUnverifiedException e) {
      throw new PhasegateException(
          ErrorCode.PERMISSION_DENIED, e.getMessage() + " that may read path=" + request.path());
    }
    if (!method.allowedRoles().contains(role)) {
      throw new PhasegateException(
          ErrorCode.PERMISSION_DENIED, "role=" + role + " may not read path=" + request.path());
    }
  }
}
