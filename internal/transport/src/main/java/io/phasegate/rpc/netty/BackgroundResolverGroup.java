package io.phasegate.rpc.netty;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.DefaultNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Resolves host names with the JVM's resolver, which blocks, on threads other than the I/O threads.
 */
final class BackgroundResolverGroup extends AddressResolverGroup<InetSocketAddress> {
  /** The JVM serializes the lookups of one name, so a slow name holds only its own threads. */
  private final ExecutorService lookupThreads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("phasegate-resolver", true));

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor eventLoop) {
    return new DefaultNameResolver(eventLoop) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
          promise.setSuccess(literal);
          return;
        }
        long timeoutMillis = NettyTransport.CONNECT_TIMEOUT.toMillis();
        eventLoop.schedule(
            () ->
                promise.tryFailure(
                    new UnknownHostException(
                        "host="
                            + host
                            + " was not resolved within timeoutMillis="
                            + timeoutMillis)),
            timeoutMillis,
            TimeUnit.MILLISECONDS);
        lookupThreads.execute(() -> resolveHost(host, promise));
      }
    }.asAddressResolver();
  }

  private static void resolveHost(String host, Promise<InetAddress> promise) {
    try {
      promise.trySuccess(InetAddress.getByName(host));
    } catch (UnknownHostException e) {
      promise.tryFailure(e);
    }
  }

  @Override
  public void close() {
    lookupThreads.shutdown();
    super.close();
  }
}
