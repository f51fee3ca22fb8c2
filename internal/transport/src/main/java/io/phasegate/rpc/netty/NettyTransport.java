package io.phasegate.rpc.netty;

import com.google.protobuf.MessageLite;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultEventExecutorGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import io.netty.util.concurrent.Future;
import io.netty.util.internal.ThreadExecutorMap;
import io.phasegate.core.Internal;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.config.KnownPlacement;
import io.phasegate.internal.rpc.BackgroundThreadFactory;
import io.phasegate.internal.rpc.ForwardingTransport;
import io.phasegate.internal.rpc.IoThreadFactory;
import io.phasegate.internal.rpc.Listener;
import io.phasegate.internal.rpc.LocalIdentity;
import io.phasegate.internal.rpc.Loopback;
import io.phasegate.internal.rpc.Peer;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.rpc.tls.TlsCredentials;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The transport over TCP, with mutual TLS if it has credentials. */
public final class NettyTransport implements Transport {
  static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  private static final int CLOSE_TIMEOUT_SECONDS = 5;
  private static final int BACKGROUND_THREAD_COUNT = 2;
  private static final boolean EPOLL = Epoll.isAvailable();

  private final KnownPlacement placement = new KnownPlacement();
  private final EventLoopGroup eventLoops;

  /** Serves the connections of background calls, whose large frames would delay other requests. */
  private final EventLoopGroup bulkEventLoops;

  private final EventLoopGroup controlEventLoops;
  private final boolean opensBulkConnections;
  private final List<EventLoop> loopsByIndex;
  private final IoThreadSelector threadSelector;
  private final BackgroundResolverGroup resolvers = new BackgroundResolverGroup();

  /** Parses and handles bulk requests, which would delay every other request of an I/O thread. */
  private final EventExecutorGroup backgroundExecutors =
      new DefaultEventExecutorGroup(
          BACKGROUND_THREAD_COUNT, new BackgroundThreadFactory("phasegate-io-background"));

  private final @Nullable TlsCredentials credentials;
  private final ServerRoles serverRoles;
  private volatile @Nullable LongSupplier writeDelayMillis;
  private volatile LocalIdentity identity;
  private volatile Supplier<ConnectionLimiter> limiterFactory =
      () -> ConnectionLimiter.createForProcess(Role.RELAY);

  /** Creates a plaintext transport, which can listen only on loopback addresses. */
  public NettyTransport(int threadCount) {
    this(threadCount, null);
  }

  /** Creates a transport whose {@code threadCount} I/O threads start on first use. */
  @Internal
  public NettyTransport(int threadCount, @Nullable TlsCredentials credentials) {
    this(
        threadCount,
        credentials,
        () -> CoalescingSelectStrategy.createForSender(BatchPolicy.NONE),
        List.of(),
        ServerRoles.UNKNOWN,
        LocalIdentity.UNKNOWN,
        /* opensBulkConnections= */ true);
  }

  private NettyTransport(
      int threadCount,
      @Nullable TlsCredentials credentials,
      SelectStrategyFactory selectStrategies,
      List<List<Address>> affinityGroups,
      ServerRoles serverRoles,
      LocalIdentity identity,
      boolean opensBulkConnections) {
    this.serverRoles = serverRoles;
    this.opensBulkConnections = opensBulkConnections;
    this.identity = identity;
    this.credentials = credentials;
    this.eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new IoThreadFactory(),
            EPOLL ? EpollIoHandler.newFactory(0, selectStrategies) : NioIoHandler.newFactory());
    this.bulkEventLoops = createSingleLoop(new BackgroundThreadFactory("phasegate-bulk-io"));
    this.controlEventLoops =
        createSingleLoop(new DefaultThreadFactory("phasegate-control-io", /* daemon= */ true));
    this.loopsByIndex = Stream.generate(eventLoops::next).limit(threadCount).toList();
    this.threadSelector = new IoThreadSelector(threadCount, affinityGroups);
  }

  private static EventLoopGroup createSingleLoop(DefaultThreadFactory threadFactory) {
    return new MultiThreadIoEventLoopGroup(
        1, threadFactory, EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** Creates a transport with the certificate of {@code role}, if {@code cluster} uses TLS. */
  public static NettyTransport create(ClusterConfig cluster, Role role, int threadCount) {
    Path tlsDirectory = cluster.tlsDirectory();
    NettyTransport transport =
        new NettyTransport(
            threadCount,
            tlsDirectory == null ? null : TlsCredentials.load(tlsDirectory, role),
            createSelectStrategies(cluster, role),
            role == Role.APPLICATION ? cluster.listQuorumGroups() : List.of(),
            ServerRoles.fromConfig(cluster),
            LocalIdentity.fromConfig(cluster),
            /* opensBulkConnections= */ true);
    transport.setLimiterFactory(() -> ConnectionLimiter.createForProcess(role));
    return transport;
  }

  void setLimiterFactory(Supplier<ConnectionLimiter> factory) {
    limiterFactory = factory;
  }

  /** Creates a transport that accepts connections as a node, and connects as an application. */
  public static NettyTransport createForRelay(ClusterConfig cluster, int threadCount) {
    Path tlsDirectory = cluster.tlsDirectory();
    return new NettyTransport(
        threadCount,
        tlsDirectory == null
            ? null
            : TlsCredentials.load(tlsDirectory, Role.RELAY)
                .withClientCertificate(TlsCredentials.load(tlsDirectory, Role.APPLICATION)),
        createSelectStrategies(cluster, Role.RELAY),
        List.of(),
        ServerRoles.fromConfig(cluster),
        LocalIdentity.fromConfig(cluster),
        // A relay exists to bound the connections of each store node.
        /* opensBulkConnections= */ false);
  }

  private static SelectStrategyFactory createSelectStrategies(ClusterConfig cluster, Role role) {
    return switch (role) {
      case TABLE, QUEUE, CACHE -> CoalescingSelectStrategy::createForStore;
      case APPLICATION, RELAY -> {
        BatchPolicy policy = BatchPolicy.fromConfig(cluster.relay());
        yield () -> CoalescingSelectStrategy.createForSender(policy);
      }
      case COORDINATOR, OPERATOR ->
          () -> CoalescingSelectStrategy.createForSender(BatchPolicy.NONE);
    };
  }

  /** Returns whether the current thread serves sockets, and so must not block. */
  public static boolean isIoThread() {
    return ThreadExecutorMap.currentExecutor() != null;
  }

  @Internal
  @Override
  public RpcChannel openChannel(Address address, RpcHandlers pushHandlers) {
    return new ReconnectingChannel(
        this,
        loopsByIndex.get(threadSelector.selectThreadIndex(address)),
        address,
        pushHandlers,
        opensBulkConnections
            ? new ReconnectingChannel(this, bulkEventLoops.next(), address)
            : null);
  }

  @Internal
  @Override
  public Transport getControlTransport() {
    EventLoop loop = controlEventLoops.next();
    return new ForwardingTransport(this) {
      @Override
      public RpcChannel openChannel(Address address, RpcHandlers pushHandlers) {
        return new ReconnectingChannel(NettyTransport.this, loop, address, pushHandlers, null);
      }

      @Override
      public void close() {}
    };
  }

  @Internal
  @Override
  public Listener listen(Address address, RpcHandlers handlers) {
    AdmissionControl admissionControl = new AdmissionControl(AdmissionControl.PROCESS_MEMORY_BYTES);
    HandshakeLimiter handshakeLimiter = new HandshakeLimiter();
    ConnectionLimiter connectionLimiter = limiterFactory.get();
    return bindSocket(
        address,
        listener -> {
          listener.pipeline().addLast(connectionLimiter);
          connectionLimiter.startSampling(backgroundExecutors, listener);
          if (credentials != null) {
            listener.pipeline().addLast(handshakeLimiter);
          }
        },
        channel -> {
          if (credentials != null) {
            SslHandler tls = credentials.createServerHandler(channel.alloc());
            tls.handshakeFuture().addListener(unused -> handshakeLimiter.finishHandshake(channel));
            channel.pipeline().addLast(tls);
          }
          channel
              .pipeline()
              .addLast(
                  new Connection(
                      channel,
                      handlers,
                      admissionControl,
                      backgroundExecutors,
                      bulkEventLoops.next(),
                      this::getIdentity));
        });
  }

  @Internal
  @Override
  public <Q extends MessageLite> void sendToAll(
      List<Peer> peers, RpcMethod<Q, ?> method, Q message) {
    Broadcasts.sendFrame(peers, new Frame(Frame.ONE_WAY, method.id(), message));
  }

  @Internal
  @Override
  public Listener listenForProbes(Address address, long sessionId) {
    return ProbeListener.reserveClosedPort(
        bindSocket(
            address,
            listener -> {},
            channel ->
                channel
                    // Another class of buffer would deoptimize the process's write path in a step.
                    .writeAndFlush(channel.alloc().ioBuffer(Long.BYTES).writeLong(sessionId))
                    .addListener(ChannelFutureListener.CLOSE)));
  }

  @Internal
  @Override
  public CompletableFuture<ProbeResult> probe(Address address, Duration timeout) {
    CompletableFuture<ProbeResult> result = new CompletableFuture<>();
    EventLoop eventLoop = eventLoops.next();
    if (eventLoop.isShuttingDown()) {
      return CompletableFuture.completedFuture(new ProbeResult.Unreachable());
    }
    ChannelFuture attempt =
        connectSocket(
            eventLoop,
            address,
            timeout,
            channel -> channel.pipeline().addLast(new ProbeHandler(result)));
    attempt.addListener(
        unused -> {
          if (attempt.isSuccess()) {
            eventLoop.schedule(
                () -> result.complete(new ProbeResult.Silent()),
                timeout.toNanos(),
                TimeUnit.NANOSECONDS);
            result.thenRun(attempt.channel()::close);
          } else {
            result.complete(ProbeHandler.classifyFailure(attempt.cause()));
          }
        });
    return result;
  }

  @Internal
  @Override
  public void setIdentity(LocalIdentity identity) {
    this.identity = identity;
  }

  LocalIdentity getIdentity() {
    return identity;
  }

  void addClientTls(Channel channel, Address address) {
    if (credentials != null) {
      SslHandler tls = credentials.createClientHandler(channel.alloc());
      serverRoles.verifyServer(channel, tls, address, getPlacement());
      channel.pipeline().addLast(tls);
    }
  }

  ChannelFuture connectSocket(
      EventLoop eventLoop, Address address, Duration timeout, Consumer<Channel> initializer) {
    return new Bootstrap()
        .group(eventLoop)
        .resolver(resolvers)
        .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) Math.max(1, timeout.toMillis()))
        .handler(createInitializer(initializer))
        .connect(address.host(), address.port());
  }

  private Listener bindSocket(
      Address address, Consumer<Channel> listenerInitializer, Consumer<Channel> initializer) {
    if (credentials == null && !Loopback.isLoopback(address)) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "address="
              + address
              + " is not a loopback address, so it requires mutual TLS; set tlsDirectory in the cluster file");
    }
    ChannelGroup sockets = new DefaultChannelGroup(eventLoops.next(), true);
    ChannelFuture attempt =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            // The kernel lowers the backlog to its own maximum.
            .option(ChannelOption.SO_BACKLOG, 65535)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel listener) {
                    listenerInitializer.accept(listener);
                  }
                })
            .childHandler(createInitializer(initializer.andThen(sockets::add)))
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!attempt.isSuccess()) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE, "cannot listen on address=" + address + ": " + attempt.cause());
    }
    sockets.add(attempt.channel());
    Address boundAddress =
        new Address(
            address.host(), ((InetSocketAddress) attempt.channel().localAddress()).getPort());
    return new Listener() {
      @Override
      public Address getAddress() {
        return boundAddress;
      }

      @Override
      public void close() {
        awaitOutsideEventLoop(sockets.close());
      }
    };
  }

  /**
   * Delays the writes of every later socket by the current {@code delayMillis}, for fault tests.
   */
  public void injectWriteDelay(LongSupplier delayMillis) {
    writeDelayMillis = delayMillis;
  }

  private ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        SocketOptions.configureSocket(channel);
        initializer.accept(channel);
        if (writeDelayMillis != null) {
          channel.pipeline().addFirst(new WriteDelayHandler(writeDelayMillis));
        }
      }
    };
  }

  /** Queues {@code task}, and returns false if the transport is closed. */
  static boolean submitTask(Executor executor, Runnable task) {
    try {
      executor.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  private void awaitOutsideEventLoop(Future<?> future) {
    for (EventExecutor eventLoop : eventLoops) {
      if (eventLoop.inEventLoop()
          || bulkEventLoops.next().inEventLoop()
          || controlEventLoops.next().inEventLoop()) {
        return;
      }
    }
    future.awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Internal
  @Override
  public KnownPlacement getPlacement() {
    return placement;
  }

  @Override
  public void close() {
    resolvers.close();
    awaitOutsideEventLoop(
        controlEventLoops.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    backgroundExecutors.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    awaitOutsideEventLoop(
        bulkEventLoops.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    awaitOutsideEventLoop(
        eventLoops.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
  }
}
