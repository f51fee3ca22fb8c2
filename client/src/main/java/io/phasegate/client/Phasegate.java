package io.phasegate.client;

import static io.phasegate.internal.client.operation.BlockingCalls.awaitResult;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.phasegate.client.cache.Cache;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.cache.SqlCache;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.RowMutation;
import io.phasegate.client.table.Table;
import io.phasegate.core.Internal;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.SqlTable;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.SqlStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.client.backfill.RowJob;
import io.phasegate.internal.client.backfill.RowJobSet;
import io.phasegate.internal.client.cache.CacheQuorum;
import io.phasegate.internal.client.cache.CommittedRows;
import io.phasegate.internal.client.cache.DefaultCache;
import io.phasegate.internal.client.cache.DefaultReadThroughCache;
import io.phasegate.internal.client.cache.DefaultSqlCache;
import io.phasegate.internal.client.cache.RowSource;
import io.phasegate.internal.client.operation.BlockingCalls;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.queue.QueueClient;
import io.phasegate.internal.client.sql.FencedDataSource;
import io.phasegate.internal.client.sql.HeldConnection;
import io.phasegate.internal.client.sql.JoinedTransactions;
import io.phasegate.internal.client.table.CacheInvalidator;
import io.phasegate.internal.client.table.DefaultTable;
import io.phasegate.internal.client.table.RowCommitter;
import io.phasegate.internal.membership.SessionSecrets;
import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.internal.spi.RecordPasses;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.membership.TrackingTransport;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Transport;
import io.phasegate.rpc.config.ClusterFile;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * An application's session with a cluster. Thread-safe; a process normally has one.
 *
 * <pre>{@code
 * try (Phasegate phasegate =
 *     Phasegate.builder()
 *         .clusterFile(Path.of("cluster.yaml"))
 *         .service("web")
 *         .buildName("2.4.1")
 *         .format(CART)
 *         .connect()) {
 *   phasegate.getTable(CART).put("user7", cart);
 * }
 * }</pre>
 */
public final class Phasegate implements AutoCloseable {
  private final ClientSession session;
  private final RegisterRequest registration;
  private final Stores stores;
  private final OperationRunner runner;
  private final @Nullable CacheQuorum cacheQuorum;
  private final @Nullable RowCommitter rowCommitter;
  private final QueueClient queues;
  private final JoinedTransactions transactions;
  private final @Nullable FencedDataSource dataSource;

  private Phasegate(
      ClientSession session,
      RegisterRequest registration,
      ClientResources resources,
      @Nullable DataSource pool,
      JoinedTransactions transactions) {
    this.transactions = transactions;
    this.session = session;
    this.registration = registration;
    this.stores = resources.stores;
    runner = session.runner;
    Environment environment = runner.getEnvironment();
    cacheQuorum = resources.cacheQuorum;
    rowCommitter =
        stores.getAll().containsKey(StoreKind.TABLE)
            ? new RowCommitter(
                runner,
                stores.getTable(),
                new CacheInvalidator(environment, stores.getTable(), this::invalidateEntries))
            : null;
    queues =
        new QueueClient(
            runner,
            stores,
            session.createMessageWaits(),
            this::getRowCommitter,
            this::checkDeclared,
            transactions);
    dataSource =
        pool == null
            ? null
            : new FencedDataSource(
                pool,
                stores.getTable(),
                runner,
                getRowCommitter(),
                registration.getCapabilitiesList());
    if (stores.getAll().get(StoreKind.TABLE) instanceof SqlStore table) {
      table.declareTableVersions(
          registration.getCapabilitiesList().stream()
              .filter(FormatCapability::getSqlTable)
              .collect(
                  Collectors.toMap(FormatCapability::getFormat, SqlTableRules::getUsedVersion)));
    }
    session.addCloseListener(queues::stopConsumers);
  }

  public static Builder builder() {
    return new Builder();
  }

  /** Returns the rows of {@code format}. Keep the instance: it combines concurrent updates. */
  public <T> Table<T> getTable(Format<T> format) {
    return new DefaultTable<>(
        runner, stores.getTable(), getRowCommitter(), checkDeclared(format), transactions);
  }

  /**
   * Returns the queue {@code name} of {@code format}. Keep the instance: it reserves message IDs.
   */
  public <T> Queue<T> getQueue(Format<T> format, String name) {
    return queues.getQueue(format, name);
  }

  /**
   * Returns the entries of {@code format} that have no table behind them.
   *
   * @throws PhasegateException FAILED_PRECONDITION if a failover can drop the entries, and the
   *     cache's options do not allow that for {@code format}
   */
  public <T> Cache<T> getCache(Format<T> format) {
    getCacheQuorum().checkCacheOnlyFormat(format.getName());
    return new DefaultCache<>(
        runner, getCacheQuorum(), checkDeclared(format), registration.getCacheBindingsList());
  }

  /** Returns the cache of the rows of {@code format} that {@link Builder#cacheBinding} declared. */
  public <T> ReadThroughCache<T> getReadThroughCache(Format<T> format, String keyPrefix) {
    return createReadThroughCache(
        format, format, keyPrefix, Function.identity(), /* copiesRows= */ true);
  }

  /** Returns a declared cache whose entries are {@code derive} of a row. */
  public <R, T> ReadThroughCache<T> getReadThroughCache(
      Format<R> tableFormat, Format<T> cacheFormat, String keyPrefix, Function<R, T> derive) {
    return createReadThroughCache(
        tableFormat, cacheFormat, keyPrefix, derive, /* copiesRows= */ false);
  }

  /** Returns the cache of the rows of {@code table} that {@link Builder#cacheBinding} declared. */
  public <T> SqlCache<T> getSqlCache(SqlTable table, Format<T> cacheFormat, String keyPrefix) {
    checkBound(table.getName(), cacheFormat, keyPrefix);
    RowSource<T> source = new RowSource<>(stores.getTable(), table, checkDeclared(cacheFormat));
    return new DefaultSqlCache<>(
        new DefaultReadThroughCache<>(runner, getCacheQuorum(), source, keyPrefix, transactions),
        transactions);
  }

  private <R, T> ReadThroughCache<T> createReadThroughCache(
      Format<R> tableFormat,
      Format<T> cacheFormat,
      String keyPrefix,
      Function<R, T> derive,
      boolean copiesRows) {
    checkBound(tableFormat.getName(), cacheFormat, keyPrefix);
    RowSource<T> source =
        new RowSource<>(
            stores.getTable(),
            checkDeclared(tableFormat),
            checkDeclared(cacheFormat),
            derive,
            copiesRows);
    return new DefaultReadThroughCache<>(runner, getCacheQuorum(), source, keyPrefix, transactions);
  }

  /**
   * Applies all of {@code mutations} or none. They may have different formats, but their keys must
   * share a shard, which a common tag in braces ensures: <code>{user7}:cart</code>.
   */
  public WriteResult writeBatch(List<RowMutation> mutations) {
    return awaitResult(() -> writeBatchAsync(mutations), WriteResult::fromError);
  }

  public CompletableFuture<WriteResult> writeBatchAsync(List<RowMutation> mutations) {
    mutations.forEach(mutation -> checkDeclared(mutation.getFormat()));
    return runner.completeOnApplicationThread(transactions.writeRows(getRowCommitter(), mutations));
  }

  /**
   * Returns the wrapper of {@link Builder#dataSource} through which the application runs its SQL.
   * Each commit is fenced, and invalidates the cache entries of its rows before it returns.
   */
  public DataSource getDataSource() {
    if (dataSource == null) {
      throw new PhasegateException(ErrorCode.FAILED_PRECONDITION, "the builder has no dataSource");
    }
    return dataSource;
  }

  /**
   * Makes this thread's table calls, read-through cache reads and enqueues part of the transaction
   * of {@code connection}, until that ends. An acknowledged write then takes effect with the
   * commit.
   *
   * @param connection from {@link #getDataSource}, not in autocommit mode
   */
  public void joinTransaction(Connection connection) {
    transactions.joinTransaction(connection);
  }

  /**
   * Returns why every operation is refused, for a readiness check; or empty if the session is
   * admitted. A coordinator outage does not make a session unready.
   */
  public Optional<String> findUnreadyReason() {
    return session
        .epochs
        .findRefusal()
        .map(refusal -> new PhasegateException(refusal).getMessage());
  }

  /** Returns the ID that {@code phasegate members} shows, in hexadecimal, for this session. */
  public long getSessionId() {
    return registration.getIdentity().getSessionId();
  }

  /** Returns the adopted state, for diagnostics. Application logic never needs it. */
  public FleetState getState() {
    return session.epochs.getState();
  }

  /**
   * Returns whether {@code version} of {@code format}, or a later one, is live, so that no older
   * build is admitted. It reads only local state, and so suits a feature flag.
   */
  public boolean isVersionLive(Format<?> format, int version) {
    return getState()
        .getFormatsOrDefault(format.getName(), FormatState.getDefaultInstance())
        .getLiveVersionsList()
        .stream()
        .anyMatch(liveVersion -> liveVersion >= version);
  }

  /** Refuses new operations, waits a bounded time for those in flight, and deregisters. */
  @Override
  public void close() {
    BlockingCalls.awaitUninterruptibly(this::closeAsync);
  }

  /** The asynchronous form of {@link #close}. Idempotent; the future never fails. */
  public CompletableFuture<Void> closeAsync() {
    return session.closeAsync();
  }

  private CompletableFuture<Empty> invalidateEntries(List<CacheKey> keys, CommittedRows rows) {
    return cacheQuorum == null
        ? CompletableFuture.completedFuture(Empty.getDefaultInstance())
        : cacheQuorum.invalidate(getState(), keys, rows);
  }

  private CacheQuorum getCacheQuorum() {
    return requireStore(StoreKind.CACHE, cacheQuorum);
  }

  private RowCommitter getRowCommitter() {
    return requireStore(StoreKind.TABLE, rowCommitter);
  }

  private static <C> C requireStore(StoreKind kind, @Nullable C storeClient) {
    if (storeClient == null) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION, "the cluster has no store of kind=" + kind);
    }
    return storeClient;
  }

  private <T> Format<T> checkDeclared(Format<T> format) {
    checkArgument(
        registration.getCapabilitiesList().contains(format.getCapability()),
        "format=" + format + " was not passed to Phasegate.Builder.format");
    return format;
  }

  private void checkBound(String tableFormat, Format<?> cacheFormat, String keyPrefix) {
    checkArgument(
        registration
            .getCacheBindingsList()
            .contains(createBinding(tableFormat, cacheFormat, keyPrefix)),
        "the builder declared no cacheBinding of tableFormat=%s, cacheFormat=%s and keyPrefix=%s"
            .formatted(tableFormat, cacheFormat.getName(), keyPrefix));
  }

  private static CacheBinding createBinding(
      String tableFormat, Format<?> cacheFormat, String keyPrefix) {
    return CacheBinding.newBuilder()
        .setTableFormat(tableFormat)
        .setCacheFormat(cacheFormat.getName())
        .setKeyPrefix(keyPrefix)
        .build();
  }

  private static void checkArgument(boolean valid, String message) {
    if (!valid) {
      throw new PhasegateException(ErrorCode.INVALID_ARGUMENT, message);
    }
  }

  /**
   * Configures a session. The cluster, the service and the build name are required. An invalid
   * argument throws a {@code PhasegateException} at once. Not thread-safe.
   */
  public static final class Builder {
    private final MemberIdentity.Builder identity = MemberIdentity.newBuilder();
    private final Map<String, Format<?>> formats = new TreeMap<>();
    private final Map<String, FormatCapability> sqlTables = new TreeMap<>();
    private final Set<CacheBinding> cacheBindings = new LinkedHashSet<>();
    private final Map<List<String>, RowJob<?>> jobs = new LinkedHashMap<>();
    private final ClusterSource clusterSource = new ClusterSource();
    private @Nullable Environment environment;
    private @Nullable Transport transport;
    private @Nullable Stores stores;
    private @Nullable DataSource dataSource;
    private Supplier<Optional<Connection>> transactionLookup = Optional::empty;
    private Supplier<List<HeldConnection>> heldConnectionLookup = List::of;
    private MeterRegistry meterRegistry = new CompositeMeterRegistry();
    private Consumer<FleetState> stateListener = state -> {};
    private Duration connectTimeout = Duration.ofMinutes(1);
    private boolean backfill;
    private @Nullable Integer backfillThreadCount;

    private Builder() {}

    public Builder clusterFile(Path file) {
      return cluster(ClusterFile.load(file));
    }

    public Builder cluster(ClusterConfig cluster) {
      clusterSource.cluster = requireNonNull(cluster);
      return this;
    }

    /**
     * Sets the {@code host:port} of each coordinator, in place of a cluster file. The leader then
     * supplies the other nodes, so connecting needs a leader.
     */
    public Builder coordinators(String... addresses) {
      checkArgument(addresses.length > 0, "coordinators needs at least one address");
      clusterSource.setCoordinators(List.of(addresses));
      return this;
    }

    /** Sets the directory of {@code ca.crt} and the application's certificate and key. */
    public Builder tlsDirectory(Path directory) {
      clusterSource.tlsDirectory = requireNonNull(directory);
      return this;
    }

    /** Sets the {@code type} and {@code options} of an adapter's store, as a cluster file would. */
    public Builder externalStore(StoreKind kind, String type, Map<String, ?> options) {
      checkArgument(
          !type.equals(StoreConfig.BUILT_IN), "type=" + type + " is not that of an adapter");
      clusterSource.externalStores.put(
          kind, new StoreConfig(type, 1, 1, List.of(), new ObjectMapper().valueToTree(options)));
      return this;
    }

    /**
     * Sets the application's pool of connections to the table's database. The session borrows from
     * it instead of opening connections, and wraps it as {@link Phasegate#getDataSource}.
     */
    public Builder dataSource(DataSource dataSource) {
      this.dataSource = requireNonNull(dataSource);
      return this;
    }

    /**
     * Makes calls {@linkplain Phasegate#joinTransaction join} the transactions of a framework.
     * {@code lookup} returns the connection of the calling thread's transaction, if it has one.
     */
    public Builder transactionLookup(Supplier<Optional<Connection>> lookup) {
      transactionLookup = requireNonNull(lookup);
      return this;
    }

    /** Makes calls outside a transaction run on a connection that the calling thread holds. */
    @Internal
    public Builder heldConnectionLookup(Supplier<List<HeldConnection>> lookup) {
      heldConnectionLookup = requireNonNull(lookup);
      return this;
    }

    /** Sets the name that all builds and processes of one deployment share. */
    public Builder service(String service) {
      identity.setService(checkNotBlank("service", service));
      return this;
    }

    /** Sets the release's name, by which status identifies the processes that block a change. */
    public Builder buildName(String buildName) {
      identity.setBuild(checkNotBlank("buildName", buildName));
      return this;
    }

    /** Sets the name that the orchestrator hook receives. The default is the session ID. */
    public Builder instance(String instance) {
      identity.setInstance(checkNotBlank("instance", instance));
      return this;
    }

    /** Sets the host of the probe port. The default is the address that reaches the coordinator. */
    public Builder advertisedHost(String host) {
      identity.setHost(checkNotBlank("advertisedHost", host));
      return this;
    }

    /** Sets the port on which the coordinator probes this process. The default is any free port. */
    public Builder probePort(int port) {
      checkArgument(port >= 0 && port <= 65535, "probePort=" + port + " must be from 0 to 65535");
      identity.setProbePort(port);
      return this;
    }

    /** Declares a format that the session reads or writes. */
    public Builder format(Format<?> format) {
      Format<?> declared = formats.computeIfAbsent(format.getName(), name -> format);
      checkArgument(
          declared.getCapability().equals(format.getCapability()),
          "format=" + format + " differs from the already declared " + declared);
      return this;
    }

    /** Declares a table that the application uses with its own SQL. */
    public Builder sqlTable(SqlTable table) {
      checkArgument(
          sqlTables
              .computeIfAbsent(table.getName(), name -> table.getCapability())
              .equals(table.getCapability()),
          "table=" + table + " differs from its earlier declaration");
      return this;
    }

    /**
     * Declares both formats, and that row K of {@code tableFormat} is cached as entry {@code
     * keyPrefix} + K of {@code cacheFormat}. Writers of every build then invalidate that entry.
     */
    public Builder cacheBinding(Format<?> tableFormat, Format<?> cacheFormat, String keyPrefix) {
      cacheBindings.add(createBinding(tableFormat.getName(), cacheFormat, keyPrefix));
      return format(tableFormat).format(cacheFormat);
    }

    /** Like {@link #cacheBinding(Format, Format, String)}, where K is the row's primary key. */
    public Builder cacheBinding(SqlTable table, Format<?> cacheFormat, String keyPrefix) {
      cacheBindings.add(createBinding(table.getName(), cacheFormat, keyPrefix));
      return sqlTable(table).format(cacheFormat);
    }

    /** Sets whether this process converts stored records during a change. The default is false. */
    public Builder backfill(boolean enabled) {
      backfill = enabled;
      return this;
    }

    /**
     * Declares {@code format}, enables {@link #backfill}, and offers a job that {@code phasegate
     * job start} runs. It stores {@code function} of each row's key and value, once for each row.
     * The function may block for up to 5 s and need not be pure; it can be called again for a row,
     * but only one result is stored.
     */
    public <T> Builder backfillJob(
        Format<T> format, String name, BiFunction<String, T, T> function) {
      RecordPasses.checkJobName(name);
      checkArgument(
          jobs.putIfAbsent(
                  List.of(format.getName(), name),
                  new RowJob<>(format, name, requireNonNull(function)))
              == null,
          "jobName=" + name + " is already declared for format=" + format.getName());
      return format(format).backfill(true);
    }

    /** Limits the threads of {@link #backfill}. The default is half of the processors. */
    public Builder backfillThreadCount(int threadCount) {
      checkArgument(threadCount > 0, "backfillThreadCount=" + threadCount + " must be positive");
      backfillThreadCount = threadCount;
      return this;
    }

    public Builder meterRegistry(MeterRegistry registry) {
      meterRegistry = requireNonNull(registry);
      return this;
    }

    /** Sets a listener of every adopted state, the first included. It must not block. */
    public Builder stateListener(Consumer<FleetState> listener) {
      stateListener = requireNonNull(listener);
      return this;
    }

    /** Limits the wait for admission. The default is one minute. */
    public Builder connectTimeout(Duration timeout) {
      checkArgument(
          timeout.compareTo(Duration.ZERO) > 0, "connectTimeout=" + timeout + " must be positive");
      connectTimeout = timeout;
      return this;
    }

    /** Uses clocks and threads that the caller owns and may share between sessions. */
    public Builder environment(Environment environment) {
      this.environment = requireNonNull(environment);
      return this;
    }

    /** Uses a transport that the caller owns and may share between sessions. */
    public Builder transport(Transport transport) {
      checkArgument(stores == null, "transport is already set by stores");
      this.transport = requireNonNull(transport);
      return this;
    }

    /** Uses stores that the caller opened on {@code transport}, owns and may share. */
    public Builder stores(Stores stores, TrackingTransport transport) {
      this.stores = requireNonNull(stores);
      this.transport = requireNonNull(transport);
      return this;
    }

    /**
     * Opens a session and waits until the coordinator, or in its absence a shard, admits it.
     *
     * @throws PhasegateException NOT_ADMITTED if the build lacks a codec for a live version,
     *     FINGERPRINT_MISMATCH if it redefines a version, or UNAVAILABLE after the timeout
     */
    public Phasegate connect() {
      BlockingCalls.checkBlockingAllowed();
      CompletableFuture<Phasegate> connection = connectAsync();
      return awaitResult(
          () -> connection,
          interruptError -> {
            if (connection.cancel(false)) {
              throw interruptError;
            }
            return connection.join();
          });
    }

    /**
     * Like {@link #connect}. It blocks to open a port, and to discover the stores if the settings
     * name none, so an I/O thread must not call it. Cancelling the future closes the session.
     */
    public CompletableFuture<Phasegate> connectAsync() {
      checkArgument(
          clusterSource.cluster != null, "coordinators, cluster or clusterFile must be set");
      checkArgument(!identity.getService().isEmpty(), "service must be set");
      checkArgument(!identity.getBuild().isEmpty(), "buildName must be set");
      ClusterConfig config =
          clusterSource.needsDiscovery() && stores == null
              ? clusterSource.discoverConfig(connectTimeout)
              : clusterSource.getLocalConfig();
      String host =
          identity.getHost().isEmpty()
              ? LocalHost.findSourceAddress(config.coordinator().nodes())
              : identity.getHost();
      ClientResources resources =
          new ClientResources(config, host, environment, transport, stores, dataSource);
      try {
        RegisterRequest registration = createRegistration(host, resources.environment);
        ClientSession session =
            new ClientSession(config, resources, registration, meterRegistry, stateListener);
        Phasegate client =
            new Phasegate(
                session,
                registration,
                resources,
                dataSource,
                new JoinedTransactions(transactionLookup, heldConnectionLookup));
        if (backfill) {
          int defaultThreadCount = (resources.environment.getProcessorCount() + 1) / 2;
          session.addBackfillWorker(
              List.copyOf(formats.values()),
              new RowJobSet(List.copyOf(jobs.values()), client::getRowCommitter),
              requireNonNullElse(backfillThreadCount, defaultThreadCount));
        }

        CompletableFuture<Phasegate> connection =
            session
                .requestAdmission(connectTimeout)
                .thenApplyAsync(unused -> client, resources.environment.getApplicationExecutor());
        connection.whenComplete(
            (unused, error) -> {
              if (connection.isCancelled()) {
                session.closeAsync();
              }
            });
        return connection;
      } catch (RuntimeException e) {
        resources.close();
        throw e;
      }
    }

    private RegisterRequest createRegistration(String host, Environment sessionEnvironment) {
      RegisterRequest.Builder registration =
          SessionSecrets.createRegistration(sessionEnvironment, identity);
      MemberIdentity.Builder member = registration.getIdentityBuilder().setHost(host);
      if (member.getInstance().isEmpty()) {
        member.setInstance(Long.toHexString(member.getSessionId()));
      }
      return registration
          .setKind(MemberKind.APPLICATION)
          .setHasDataSource(dataSource != null)
          .addAllCapabilities(formats.values().stream().map(Format::getCapability).toList())
          .addAllCapabilities(sqlTables.values())
          .addAllCacheBindings(cacheBindings)
          .build();
    }

    private static String checkNotBlank(String parameter, String value) {
      checkArgument(!value.isBlank(), parameter + " must not be blank");
      return value;
    }
  }
}
