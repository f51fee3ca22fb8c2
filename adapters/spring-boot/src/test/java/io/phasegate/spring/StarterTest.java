package io.phasegate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.Table;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.format.SqlTable;
import io.phasegate.harness.servers.FreePorts;
import io.phasegate.harness.servers.PostgresInstallation;
import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.internal.node.ClusterInitializer;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.Node;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.config.ClusterFile;
import jakarta.persistence.ElementCollection;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.PreUpdate;
import jakarta.persistence.Transient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.apache.ibatis.annotations.Select;
import org.apache.ibatis.mapping.Environment;
import org.apache.ibatis.session.Configuration;
import org.apache.ibatis.session.defaults.DefaultSqlSessionFactory;
import org.hibernate.action.spi.AfterTransactionCompletionProcess;
import org.hibernate.action.spi.BeforeTransactionCompletionProcess;
import org.hibernate.annotations.CacheConcurrencyStrategy;
import org.hibernate.engine.spi.ActionQueue;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.jpa.HibernateHints;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.mybatis.spring.SqlSessionTemplate;
import org.mybatis.spring.transaction.SpringManagedTransactionFactory;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.SpringBootConfiguration;
import org.springframework.boot.actuate.health.HealthIndicator;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.availability.ApplicationAvailability;
import org.springframework.boot.availability.ReadinessState;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.CachePut;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.cache.concurrent.ConcurrentMapCache;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.cache.interceptor.CacheResolver;
import org.springframework.cache.interceptor.SimpleCacheResolver;
import org.springframework.cache.interceptor.SimpleKey;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.core.Ordered;
import org.springframework.dao.DataIntegrityViolationException;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.orm.jpa.JpaTransactionManager;
import org.springframework.orm.jpa.LocalContainerEntityManagerFactoryBean;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.orm.jpa.vendor.HibernateJpaVendorAdapter;
import org.springframework.scheduling.annotation.Async;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.annotation.Isolation;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/** A JPA application with the starter, on a running cluster. */
class StarterTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Deque<AutoCloseable> RESOURCES = new ArrayDeque<>();

  @TempDir static Path directory;
  private static PostgresServer server;
  private static ConfigurableApplicationContext context;

  private final JdbcTemplate jdbc = context.getBean(JdbcTemplate.class);
  private final TransactionTemplate transactions = context.getBean(TransactionTemplate.class);
  private final EntityManager entities = context.getBean(EntityManager.class);
  private final Library library = context.getBean(Library.class);

  record Title(String text) {}

  @Entity(name = "books")
  @org.hibernate.annotations.Cache(usage = CacheConcurrencyStrategy.READ_WRITE)
  static class Book {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    String title;

    @ElementCollection List<String> tags = new ArrayList<>();

    @Transient int updateCount;

    @PreUpdate
    void countUpdate() {
      updateCount++;
    }
  }

  @SpringBootConfiguration
  @EnableAutoConfiguration
  @EnableCaching
  @Import(Library.class)
  static class Application {
    static final SqlTable BOOKS = SqlTable.of("books");
    static final Format<Title> TITLE = Format.define("title", 1, JsonCodec.of(Title.class));

    @Bean
    CacheResolver heapCacheResolver() {
      return new SimpleCacheResolver(new ConcurrentMapCacheManager());
    }
  }

  @ConditionalOnProperty(name = "library.enabled", matchIfMissing = true)
  static class Library {
    private final Set<String> failedTitles = ConcurrentHashMap.newKeySet();
    @Autowired EntityManager entities;
    @Autowired JdbcTemplate jdbc;

    @Cacheable(cacheNames = "titles", key = "#id")
    public Title getTitle(long id, Runnable afterLoad) {
      Title title = new Title(entities.find(Book.class, id).title);
      afterLoad.run();
      return title;
    }

    @Cacheable(cacheNames = "titles", key = "#id")
    public Title loadTitle(long id, Supplier<Title> loader) {
      return loader.get();
    }

    @Cacheable(cacheNames = "drafts", key = "#id")
    public Title loadDraft(long id, Supplier<Title> loader) {
      return loader.get();
    }

    @Cacheable(cacheNames = "titles", key = "#id", cacheResolver = "heapCacheResolver")
    public Title loadHeapTitle(long id, Supplier<Title> loader) {
      return loader.get();
    }

    @Cacheable(cacheNames = "drafts", key = "#id")
    public CompletableFuture<Title> loadDraftAsync(long id, CompletableFuture<Title> result) {
      return result;
    }

    @CachePut(cacheNames = "titles", key = "#id")
    public Title putTitle(long id) {
      return new Title("put");
    }

    @QueueListener(format = "title", queue = "announcements")
    void announceTitle(Title title) {
      jdbc.update("INSERT INTO announcements VALUES (?)", title.text());
      if (failedTitles.add(title.text())) {
        throw new IllegalStateException("the first delivery fails");
      }
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    assumeTrue(
        Boolean.parseBoolean(System.getenv("CI"))
            || PostgresInstallation.findInstallation().isPresent(),
        PostgresInstallation.INSTALL_HINT);
    server = PostgresServer.start(directory, ProcessBuilder::start, List.of("search_path=public"));
    RESOURCES.push(server);
    Path userFile = Files.writeString(directory.resolve("user"), "phasegate\n");
    Path passwordFile = Files.writeString(directory.resolve("password"), "100%&user=other $1");
    ClusterConfig config =
        ClusterFile.load(
            Files.writeString(
                directory.resolve("cluster.yaml"),
                """
        coordinator: {nodes: [{id: coordinator, address: '127.0.0.1:%d'}]}
        cache: {nodes: [{id: cache, address: '127.0.0.1:%d'}]}
        table: {type: postgres, options: {url: '%3$s'}}
        queue: {type: postgres, options: {url: '%3$s'}}
        """
                    .formatted(
                        FreePorts.allocatePort(),
                        FreePorts.allocatePort(),
                        server
                            .getUri()
                            .replace(
                                "=phasegate",
                                "=${file:%s}&password=${file:%s}"
                                    .formatted(userFile, passwordFile)))));
    ClusterInitializer.initializeNodes(config, ClusterNode.listNodes(config));
    SystemEnvironment environment = new SystemEnvironment();
    RESOURCES.push(environment);
    List<Node> nodes =
        ClusterNode.listNodes(config).stream()
            .map(node -> Node.start(config, node, environment))
            .toList();
    for (Node node : nodes) {
      RESOURCES.push(node);
      node.waitUntilReady(reason -> {});
    }
    context = startApplication();
    RESOURCES.push(context);
    context.getBean(Phasegate.class).getTable(Application.TITLE).get("absent").getOrThrow();
    context
        .getBean(TransactionTemplate.class)
        .executeWithoutResult(
            status ->
                context
                    .getBean(JdbcTemplate.class)
                    .execute(
                        """
        CREATE TABLE books (id bigserial PRIMARY KEY, title text UNIQUE INITIALLY DEFERRED);
        CREATE TABLE books_tags (books_id bigint, tags text);
        CREATE TABLE announcements (title text);
        SELECT phasegate.enforce_sql_table('books'), phasegate.enforce_sql_table('announcements')
        """));
  }

  /** Without autocommit, nothing commits a message that wrongly joins a finished transaction. */
  private static ConfigurableApplicationContext startApplication(String... arguments) {
    return new SpringApplicationBuilder(Application.class)
        .properties(
            "spring.application.name=library",
            "spring.datasource.url=" + server.getUri(),
            "spring.datasource.hikari.auto-commit=false",
            "phasegate.cluster-file=" + directory.resolve("cluster.yaml"),
            "phasegate.caches.titles.table=books",
            "phasegate.caches.titles.format=title",
            "phasegate.caches.drafts.format=title",
            "phasegate.caches.drafts.ttl=1h")
        .run(arguments);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    for (AutoCloseable resource : RESOURCES) {
      resource.close();
    }
  }

  @Test
  void deliversOnceEachMessageWhoseTransactionCommits() {
    TransactionTemplate separate = new TransactionTemplate(transactions.getTransactionManager());
    separate.setPropagationBehavior(TransactionDefinition.PROPAGATION_REQUIRES_NEW);
    transactions.executeWithoutResult(
        status -> {
          addBook("rolled back");
          enqueueTitle("rolled back");
          separate.executeWithoutResult(inner -> enqueueTitle("separate"));
          status.setRollbackOnly();
        });
    transactions.executeWithoutResult(
        status -> {
          addBook("committed");
          enqueueTitle("committed");
          TransactionSynchronizationManager.registerSynchronization(
              new TransactionSynchronization() {
                @Override
                public void afterCommit() {
                  enqueueTitle("after commit");
                }
              });
        });
    DataSource lazy = new LazyConnectionDataSourceProxy(context.getBean(DataSource.class));
    new TransactionTemplate(new JdbcTransactionManager(lazy))
        .executeWithoutResult(
            status -> {
              enqueueTitle("rolled back behind another DataSource");
              status.setRollbackOnly();
            });
    assertThatThrownBy(
            () ->
                transactions.executeWithoutResult(
                    status -> {
                      addBook("committed");
                      enqueueTitle("duplicate");
                    }))
        .isInstanceOf(DataIntegrityViolationException.class);

    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                jdbc.queryForList(
                        "SELECT queue FROM phasegate.outbox UNION SELECT queue FROM phasegate.messages")
                    .isEmpty());
    assertThat(jdbc.queryForList("TABLE announcements", String.class))
        .containsExactlyInAnyOrder("separate", "committed", "after commit");
    assertThat(jdbc.queryForList("SELECT title FROM books", String.class))
        .contains("committed")
        .doesNotContain("rolled back");
  }

  @ParameterizedTest
  @CsvSource({"jpa, true", "jpa, false", "jdbc, true", "jdbc, false"})
  void commitsWriteThatJoinsCompletedTransaction(String manager, boolean commits) {
    TransactionTemplate template = manager.equals("jpa") ? transactions : createJdbcTemplate();
    Table<Title> rows = context.getBean(Phasegate.class).getTable(Application.TITLE);
    String key = manager + commits;
    template.setReadOnly(true);
    try {
      template.executeWithoutResult(
          status -> {
            runAfterCompletion(
                () ->
                    template.executeWithoutResult(
                        inner -> rows.put(key, new Title("stored")).getOrThrow()));
            if (!commits) {
              status.setRollbackOnly();
            }
          });
    } finally {
      template.setReadOnly(false);
    }
    assertThat(rows.get(key).getOrThrow()).contains(new Title("stored"));
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void commitsWriteOfHibernateCallbackThatFollowsTransaction(boolean commits) {
    Table<Title> rows = context.getBean(Phasegate.class).getTable(Application.TITLE);
    transactions.executeWithoutResult(
        status -> {
          ActionQueue actions = entities.unwrap(SessionImplementor.class).getActionQueue();
          actions.registerProcess(
              (BeforeTransactionCompletionProcess)
                  session -> rows.put("before " + commits, new Title("joined")).getOrThrow());
          actions.registerProcess(
              (AfterTransactionCompletionProcess)
                  (success, session) ->
                      rows.put("after " + commits, new Title("stored")).getOrThrow());
          if (!commits) {
            status.setRollbackOnly();
          }
        });

    assertThat(rows.get("before " + commits).getOrThrow().isPresent()).isEqualTo(commits);
    assertThat(rows.get("after " + commits).getOrThrow()).contains(new Title("stored"));
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void leavesOuterTransactionOpenAfterCommitOfOtherDatabase(boolean commits) {
    Table<Title> rows = context.getBean(Phasegate.class).getTable(Application.TITLE);
    JdbcTransactionManager other =
        new JdbcTransactionManager(new DriverManagerDataSource(server.getUri()));
    context.getBean(DataSourcePostProcessor.class).postProcessAfterInitialization(other, "other");
    String key = "outer " + commits;
    createJdbcTemplate()
        .executeWithoutResult(
            status -> {
              jdbc.update("INSERT INTO books (title) VALUES (?)", key);
              new TransactionTemplate(other)
                  .executeWithoutResult(
                      inner -> {
                        rows.put(key + " inside", new Title("")).getOrThrow();
                        TransactionSynchronizationManager.registerSynchronization(
                            new TransactionSynchronization() {
                              @Override
                              public void afterCommit() {
                                rows.put(key, new Title("")).getOrThrow();
                              }
                            });
                      });
              runAfterCompletion(
                  () ->
                      new TransactionTemplate(other)
                          .executeWithoutResult(
                              inner -> rows.put(key + " after", new Title("")).getOrThrow()));
              if (!commits) {
                status.setRollbackOnly();
              }
            });

    assertThat(jdbc.queryForList("SELECT title FROM books", String.class).contains(key))
        .isEqualTo(commits);
    assertThat(rows.get(key).getOrThrow().isPresent()).isEqualTo(commits);
    assertThat(rows.get(key + " inside").getOrThrow().isPresent()).isEqualTo(commits);
    assertThat(rows.get(key + " after").getOrThrow()).isPresent();
  }

  @Test
  void commitsWriteAfterInnerTransactionBesideSessionOfOtherDatabase() {
    LocalContainerEntityManagerFactoryBean factory = new LocalContainerEntityManagerFactoryBean();
    factory.setDataSource(new DriverManagerDataSource(server.getUri()));
    factory.setJpaVendorAdapter(new HibernateJpaVendorAdapter());
    factory.setManagedTypes(PersistenceManagedTypes.of());
    factory.afterPropertiesSet();
    Table<Title> rows = context.getBean(Phasegate.class).getTable(Application.TITLE);
    TransactionTemplate template = createJdbcTemplate();
    try {
      new TransactionTemplate(new JpaTransactionManager(factory.getObject()))
          .executeWithoutResult(
              outer ->
                  template.executeWithoutResult(
                      inner ->
                          runAfterCompletion(
                              () ->
                                  template.executeWithoutResult(
                                      joined -> rows.put("inner", new Title("")).getOrThrow()))));
    } finally {
      factory.destroy();
    }

    assertThat(rows.get("inner").getOrThrow()).isPresent();
  }

  @Test
  void joinsEachTransactionOnConnectionThatApplicationHasBound() throws SQLException {
    DataSource pool = context.getBean(DataSource.class);
    Table<Title> rows = context.getBean(Phasegate.class).getTable(Application.TITLE);
    JdbcTransactionManager manager = new JdbcTransactionManager(pool);
    context.getBean(DataSourcePostProcessor.class).postProcessAfterInitialization(manager, "bound");
    try (Connection connection = pool.getConnection()) {
      TransactionSynchronizationManager.bindResource(pool, new ConnectionHolder(connection));
      for (int index = 0; index < 2; index++) {
        new TransactionTemplate(manager)
            .executeWithoutResult(
                status -> {
                  rows.put("bound", new Title("")).getOrThrow();
                  status.setRollbackOnly();
                });
      }
    } finally {
      TransactionSynchronizationManager.unbindResource(pool);
    }

    assertThat(rows.get("bound").getOrThrow()).isEmpty();
  }

  @Test
  void needsNoSecondConnectionAfterCommit() {
    try (ConfigurableApplicationContext other =
        startApplication("--spring.datasource.hikari.maximum-pool-size=1")) {
      Phasegate session = other.getBean(Phasegate.class);
      Table<Title> rows = session.getTable(Application.TITLE);
      List<Object> results = new ArrayList<>();
      other
          .getBean(TransactionTemplate.class)
          .executeWithoutResult(
              status ->
                  runAfterCompletion(
                      () -> {
                        other.getBean(JdbcTemplate.class).execute("SELECT 1");
                        rows.put("held", new Title("row")).getOrThrow();
                        session
                            .getQueue(Application.TITLE, "held")
                            .createBatch(List.of(new Title("batch")), Duration.ZERO)
                            .send()
                            .getOrThrow();
                        results.add(rows.get("held").getOrThrow());
                        results.add(
                            session.getQueue(Application.TITLE, "held").enqueue(new Title("")));
                      }));
      assertThat(results).hasSize(2).contains(Optional.of(new Title("row")));
      assertThat(results.get(1)).isInstanceOf(WriteResult.Acknowledged.class);
      Set<String> delivered = ConcurrentHashMap.newKeySet();
      try (QueueConsumer unused =
          session
              .getQueue(Application.TITLE, "held")
              .consume(
                  ConsumerOptions.DEFAULT, message -> delivered.add(message.getValue().text()))) {
        await().atMost(TIMEOUT).until(() -> delivered.equals(Set.of("", "batch")));
      }
    }
  }

  @Test
  void cachesNoRowOfSnapshotThatFollowsCommit() {
    waitUntilCached(addBook("snapshot binding"));
    long id = addBook("before snapshot");
    Cache cache = context.getBean(CacheManager.class).getCache("titles");
    TransactionTemplate template = createJdbcTemplate();
    template.setIsolationLevel(TransactionDefinition.ISOLATION_REPEATABLE_READ);
    Callable<Title> loader =
        () ->
            new Title(
                jdbc.queryForObject("SELECT title FROM books WHERE id = " + id, String.class));
    template.executeWithoutResult(
        status ->
            runAfterCompletion(
                () -> {
                  jdbc.execute("SELECT FROM books");
                  renameOnOtherThread(id, "after snapshot");
                  cache.get(id, loader);
                }));
    waitUntilCached(addBook("later fill"));
    assertThat(getTitle(id)).isEqualTo("after snapshot");
  }

  @Test
  void ignoresCachePutAfterFailedLoad() {
    waitUntilCached(addBook("put binding"));
    assertThatThrownBy(() -> getTitle(404_000)).isInstanceOf(NullPointerException.class);
    library.putTitle(404_000);
    waitUntilCached(addBook("fill after put"));
    assertThat(context.getBean(CacheManager.class).getCache("titles").get(404_000)).isNull();
  }

  @Test
  void missesWhileEntityHasUnflushedChange() {
    long id = addBook("flushed");
    waitUntilCached(id);
    transactions.executeWithoutResult(
        status -> {
          Book book = entities.find(Book.class, id);
          assertThat(library.getTitle(id, () -> fail("a clean entity causes no miss")).text())
              .isEqualTo("flushed");
          book.title = "unflushed";
          assertThat(getTitle(id)).isEqualTo("unflushed");
          assertThat(entities.find(Book.class, id).updateCount).isZero();
        });
  }

  static class EarlyPostProcessor implements BeanPostProcessor, Ordered {
    final DataSource dataSource;

    EarlyPostProcessor(DataSource dataSource) {
      this.dataSource = dataSource;
    }

    @Override
    public int getOrder() {
      return 0;
    }
  }

  @Test
  void refusesPoolThatExistsBeforeWrapper() {
    assertThatThrownBy(
            () ->
                startApplication(
                        "--spring.main.sources=" + EarlyPostProcessor.class.getName(),
                        "--library.enabled=false")
                    .close())
        .hasStackTraceContaining("bean=dataSource was created before");
  }

  static class SerializableListener {
    @QueueListener(format = "title", queue = "refused")
    @Transactional(isolation = Isolation.SERIALIZABLE)
    public void handleTitle(Title title) {}
  }

  @Transactional(propagation = Propagation.REQUIRES_NEW)
  static class SeparateListener {
    @QueueListener(format = "title", queue = "refused")
    public void handleTitle(Title title) {}
  }

  static class AsyncListener {
    @QueueListener(format = "title", queue = "refused")
    @Async
    public void handleTitle(Title title) {}
  }

  @ParameterizedTest
  @CsvSource({
    "--spring.main.sources=io.phasegate.spring.StarterTest$SerializableListener, ISOLATION_SERIALIZABLE",
    "--spring.main.sources=io.phasegate.spring.StarterTest$SeparateListener, propagation",
    "--spring.main.sources=io.phasegate.spring.StarterTest$AsyncListener, @Async",
    "--spring.datasource.hikari.transaction-isolation=TRANSACTION_REPEATABLE_READ, default isolation"
  })
  void refusesListenerThatCannotRunExactlyOnce(String argument, String expectedReason) {
    assertThatThrownBy(() -> startApplication(argument).close())
        .hasStackTraceContaining(expectedReason);
  }

  static class TolerantListener {
    @Autowired JdbcTemplate jdbc;

    @QueueListener(format = "title", queue = "tolerant")
    @Transactional(isolation = Isolation.READ_COMMITTED, noRollbackFor = ArithmeticException.class)
    public void handleTitle(Title title) {
      jdbc.update("INSERT INTO books (title) VALUES (current_setting('transaction_isolation'))");
      throw new ArithmeticException("the transaction commits");
    }
  }

  @Test
  void appliesIsolationAndRollbackRuleOfListener() {
    try (ConfigurableApplicationContext other =
        startApplication(
            "--spring.main.sources=" + TolerantListener.class.getName(),
            "--library.enabled=false",
            "--spring.datasource.hikari.transaction-isolation=TRANSACTION_REPEATABLE_READ")) {
      other
          .getBean(Phasegate.class)
          .getQueue(Application.TITLE, "tolerant")
          .enqueue(new Title(""))
          .getOrThrow();
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  jdbc.queryForList("SELECT queue FROM phasegate.messages WHERE queue = 'tolerant'")
                      .isEmpty());
    }
    assertThat(jdbc.queryForList("SELECT title FROM books", String.class))
        .contains("read committed");
  }

  /** Its transaction manager is not a bean. */
  private static TransactionTemplate createJdbcTemplate() {
    return new TransactionTemplate(new JdbcTransactionManager(context.getBean(DataSource.class)));
  }

  private static void runAfterCompletion(Runnable action) {
    TransactionSynchronizationManager.registerSynchronization(
        new TransactionSynchronization() {
          @Override
          public void afterCompletion(int status) {
            action.run();
          }
        });
  }

  @Test
  void invalidatesCachedMethodAtCommitOfEntity() {
    long id = addBook("first");
    waitUntilCached(id);
    transactions.executeWithoutResult(status -> entities.find(Book.class, id).title = "second");
    assertThat(getTitle(id)).isEqualTo("second");
  }

  @Test
  void neverCachesValueThatIsOutdatedOrUncommitted() {
    waitUntilCached(addBook("binding"));
    long id = addBook("a");
    assertThat(library.getTitle(id, () -> renameOnOtherThread(id, "b")).text()).isEqualTo("a");
    waitUntilCached(id);
    assertThat(getTitle(id)).isEqualTo("b");

    transactions.executeWithoutResult(
        status -> {
          entities.find(Book.class, id);
          renameOnOtherThread(id, "c");
          assertThat(getTitle(id)).isEqualTo("b");
        });
    transactions.executeWithoutResult(
        status -> {
          jdbc.update("UPDATE books SET title = 'd' WHERE id = ?", id);
          assertThat(getTitle(id)).isEqualTo("d");
          status.setRollbackOnly();
        });
    waitUntilCached(id);
    assertThat(getTitle(id)).isEqualTo("c");

    Cache cache = context.getBean(CacheManager.class).getCache("titles");
    assertThatThrownBy(() -> cache.get("0" + id)).hasMessageContaining("not the canonical text");
    cache.evict(id);
    assertThat(cache.get(id)).isNull();
  }

  @Test
  void reloadsCachedMethodsThatLoaderCalls() {
    long innerId = addBook("inner");
    waitUntilCached(innerId);
    long id = addBook("outer");
    library.loadDraft(id, () -> new Title("outdated"));
    Title loaded = new Title("loaded");

    waitUntilCached(
        library,
        id,
        () -> {
          assertThat(library.loadTitle(innerId, () -> loaded)).isEqualTo(loaded);
          return library.loadDraft(id, () -> loaded);
        });

    assertThat(getTitle(id)).isEqualTo("loaded");
    assertThat(getTitle(innerId)).isEqualTo("inner");
  }

  @Test
  void cachesNoValueFromOtherCacheManager() {
    waitUntilCached(addBook("heap binding"));
    long id = addBook("current");
    Supplier<Title> heapLoader = () -> library.loadHeapTitle(id, () -> new Title("outdated"));
    assertThat(heapLoader.get().text()).isEqualTo("outdated");

    library.loadTitle(id, heapLoader);

    waitUntilCached(addBook("fill after heap"));
    assertThat(getTitle(id)).isEqualTo("current");
  }

  @ParameterizedTest
  @CsvSource({"entity", "query"})
  void bypassesSecondLevelCacheInLoader(String region) throws InterruptedException {
    try (ConfigurableApplicationContext reader =
        startApplication(
            "--spring.jpa.properties.hibernate.cache.use_query_cache=true",
            "--spring.jpa.properties.hibernate.cache.region.factory_class="
                + MapRegionFactory.class.getName())) {
      long id = addBook("cached " + region);
      EntityManager manager = reader.getBean(EntityManager.class);
      Supplier<Title> loader =
          () ->
              new Title(
                  region.equals("entity")
                      ? manager.find(Book.class, id).title
                      : manager
                          .createQuery("SELECT title FROM books WHERE id = " + id, String.class)
                          .setHint(HibernateHints.HINT_CACHEABLE, true)
                          .getSingleResult());
      assertThat(loader.get().text()).isEqualTo("cached " + region);
      renameOnOtherThread(id, "renamed " + region);
      assertThat(loader.get().text()).as("outside a loader").isEqualTo("cached " + region);

      Cache titles = reader.getBean(CacheManager.class).getCache("titles");
      for (int attempt = 0; attempt < 20; attempt++) {
        assertThat(titles.get(id)).as("after a put of the replaced row").isNull();
        titles.put(id, loader.get());
        Thread.sleep(50);
      }
      waitUntilCached(reader.getBean(Library.class), id, loader);

      assertThat(getTitle(id)).isEqualTo("renamed " + region);
    }
  }

  @Test
  void storesEntriesWithoutTable() {
    Cache cache = context.getBean(CacheManager.class).getCache("drafts");
    assertThat(cache.get("a", () -> new Title("first"))).isEqualTo(new Title("first"));
    assertThat(cache.get("a", () -> new Title("second"))).isEqualTo(new Title("first"));
    cache.evict("a");
    assertThat(cache.get("a")).isNull();
    assertThatThrownBy(() -> cache.get(new Object())).hasMessageContaining("expected a string");
  }

  @Test
  void storesEachCompositeKeySeparately() {
    Cache cache = context.getBean(CacheManager.class).getCache("drafts");
    List<Object> keys =
        List.of(
            SimpleKey.EMPTY,
            List.of(),
            new SimpleKey(1, 3),
            new SimpleKey(1L, 3L),
            List.of(1, 3),
            new int[] {1, 3},
            List.of("PT1H"),
            List.of(Duration.ofHours(1)),
            "[]",
            new SimpleKey("a", "b, c"),
            new SimpleKey("a, b", "c"),
            new SimpleKey(1, null),
            new SimpleKey(1, "null"),
            new SimpleKey(List.of(1), 2),
            new SimpleKey(1, new int[] {2}),
            new Title("a"),
            DayOfWeek.MONDAY,
            LocalDate.EPOCH);

    IntStream.range(0, keys.size())
        .forEach(index -> cache.put(keys.get(index), new Title("" + index)));

    for (int index = 0; index < keys.size(); index++) {
      assertThat(cache.get(keys.get(index), Title.class)).isEqualTo(new Title("" + index));
    }
  }

  static class FirstBuild {
    record Key(long id, DayOfWeek day) {}
  }

  static class SecondBuild {
    record Key(long id, DayOfWeek day) {}
  }

  private static Cache createEntryCache() {
    return new EntryCache<>(
        "keys", context.getBean(Phasegate.class).getCache(Application.TITLE), null);
  }

  @Test
  void keepsKeyTextOfPreviousRelease() {
    createEntryCache().put(DayOfWeek.FRIDAY, new Title("old"));

    assertThat(
            context
                .getBean(Phasegate.class)
                .getCache(Application.TITLE)
                .get("keys#java.time.DayOfWeek.FRIDAY")
                .getOrThrow())
        .contains(new Title("old"));
  }

  @Test
  void keyClassesOfOneSimpleNameShareNoEntry() {
    createEntryCache().put(new FirstBuild.Key(1, DayOfWeek.MONDAY), new Title("first"));

    assertThat(createEntryCache().get(new SecondBuild.Key(1, DayOfWeek.MONDAY))).isNull();
    assertThat(createEntryCache().get(new FirstBuild.Key(1, DayOfWeek.MONDAY))).isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "a moved class cannot be told from another one with the same components",
      withExceptions = AssertionError.class)
  void evictsEntryAfterClassOfKeyHasMoved() {
    Cache first = createEntryCache();
    first.put(new FirstBuild.Key(2, DayOfWeek.MONDAY), new Title("old"));

    createEntryCache().evict(new SecondBuild.Key(2, DayOfWeek.MONDAY));

    assertThat(first.get(new FirstBuild.Key(2, DayOfWeek.MONDAY))).isNull();
  }

  @ParameterizedTest
  @CsvSource({"putIfAbsent", "putIfAbsentWithoutMiss", "putAfterSecondMiss"})
  void cachesNoValueThatWasReadBeforeToken(String calls) {
    Cache cache = context.getBean(CacheManager.class).getCache("titles");
    waitUntilCached(addBook(calls + " first"));
    long id = addBook(calls);
    if (!calls.endsWith("WithoutMiss")) {
      assertThat(cache.get(id)).isNull();
    }
    renameOnOtherThread(id, calls + " renamed");

    if (calls.endsWith("SecondMiss")) {
      assertThat(cache.get(id)).isNull();
      cache.put(id, new Title(calls));
    } else {
      assertThat(cache.putIfAbsent(id, new Title(calls))).isNull();
    }

    assertThat(getTitle(id)).isEqualTo(calls + " renamed");
  }

  @Test
  void fillsEarlierMissInPutIfAbsent() {
    Cache cache = context.getBean(CacheManager.class).getCache("titles");
    long id = addBook("absent");

    await()
        .atMost(TIMEOUT)
        .until(() -> cache.get(id) != null || cache.putIfAbsent(id, new Title("absent")) != null);

    assertThat(cache.putIfAbsent(id, new Title("other")).get()).isEqualTo(new Title("absent"));
  }

  interface BookMapper {
    @Select("SELECT title FROM books WHERE id = #{id}")
    String getTitle(long id);
  }

  @Test
  void cachesNoValueThatMyBatisSessionHasKept() {
    DataSource dataSource = context.getBean(DataSource.class);
    Configuration configuration =
        new Configuration(
            new Environment("test", new SpringManagedTransactionFactory(), dataSource));
    configuration.addMapper(BookMapper.class);
    BookMapper mapper =
        new SqlSessionTemplate(new DefaultSqlSessionFactory(configuration))
            .getMapper(BookMapper.class);
    long firstId = addBook("mapped first");
    waitUntilCached(library, firstId, () -> new Title(mapper.getTitle(firstId)));
    long id = addBook("mapped");

    new TransactionTemplate(new JdbcTransactionManager(dataSource))
        .executeWithoutResult(
            status -> {
              mapper.getTitle(id);
              renameOnOtherThread(id, "mapped again");
              library.loadTitle(id, () -> new Title(mapper.getTitle(id)));
            });

    assertThat(getTitle(id)).isEqualTo("mapped again");
  }

  @Test
  void cachesResultOfFuture() {
    Cache cache = context.getBean(CacheManager.class).getCache("drafts");
    Title title = new Title("later");
    CompletableFuture<Title> first = new CompletableFuture<>();
    CompletableFuture<Title> result = library.loadDraftAsync(-1, first);

    first.complete(title);

    assertThat(result.join()).isEqualTo(title);
    assertThat(library.loadDraftAsync(-1, new CompletableFuture<>())).isCompletedWithValue(title);
    assertThat(cache.retrieve("future", () -> first)).isCompletedWithValue(title);
    assertThat(cache.<Title>retrieve("future", CompletableFuture::new)).isCompletedWithValue(title);
  }

  @Test
  void leavesUndeclaredCacheToManagerOfSpringBoot() {
    assertThat(context.getBean(CacheManager.class).getCache("archive"))
        .isInstanceOf(ConcurrentMapCache.class);
  }

  @Test
  void reportsMetricsAndReadiness() {
    try (ConfigurableApplicationContext other = startApplication()) {
      MeterRegistry registry = new SimpleMeterRegistry();
      other.getBean(MeterBinder.class).bindTo(registry);
      other
          .getBean(TransactionTemplate.class)
          .execute(
              status ->
                  other
                      .getBean(JdbcTemplate.class)
                      .update("INSERT INTO books (title) VALUES ('metered')"));
      assertThat(
              registry
                  .get("phasegate.client.operations")
                  .tag("operation", "sql-commit")
                  .timer()
                  .count())
          .isOne();
      ApplicationAvailability availability = other.getBean(ApplicationAvailability.class);
      assertThat(availability.getReadinessState()).isEqualTo(ReadinessState.ACCEPTING_TRAFFIC);

      other.getBean(Phasegate.class).close();

      assertThat(availability.getReadinessState()).isEqualTo(ReadinessState.REFUSING_TRAFFIC);
      assertThat(other.getBean(HealthIndicator.class).health().getDetails().get("reason"))
          .asString()
          .contains("closed");
      assertThat(
              new Boot4HealthConfiguration()
                  .phasegateHealthIndicator(other.getBean(Phasegate.class))
                  .health())
          .asString()
          .contains("OUT_OF_SERVICE", "closed");
      assertThatThrownBy(() -> other.getBean(JdbcTemplate.class).execute("SELECT 1"))
          .hasMessageContaining("the session is closed");
    }
  }

  static class BlockedListener {
    final CountDownLatch started = new CountDownLatch(1);
    final CountDownLatch released = new CountDownLatch(1);

    @QueueListener(format = "title", queue = "exports")
    void exportTitle(Message<Title> message) throws InterruptedException {
      started.countDown();
      released.await();
    }
  }

  @Test
  void closesContextAfterShutdownTimeoutWhileListenerRuns() throws Exception {
    ConfigurableApplicationContext other =
        startApplication(
            "--spring.main.sources=" + BlockedListener.class.getName(),
            "--spring.lifecycle.timeout-per-shutdown-phase=1s");
    BlockedListener listener = other.getBean(BlockedListener.class);
    other
        .getBean(Phasegate.class)
        .getQueue(Application.TITLE, "exports")
        .enqueue(new Title("long"))
        .getOrThrow();
    listener.started.await();

    try {
      assertThat(CompletableFuture.runAsync(other::close, task -> new Thread(task).start()))
          .succeedsWithin(TIMEOUT);
    } finally {
      listener.released.countDown();
    }
  }

  @Test
  void closesSessionWithContext() {
    ConfigurableApplicationContext other = startApplication();
    Phasegate session = other.getBean(Phasegate.class);
    other.close();
    assertThat(session.findUnreadyReason()).isPresent();
  }

  @ParameterizedTest
  @CsvSource({
    "--phasegate.caches.titles.table=bocks, SqlTable with name=bocks",
    "--phasegate.caches.titles.ttl=1m, takes no ttl",
    "--phasegate.data-source=other, No bean named 'other'",
    "--phasegate.backfil=true, phasegate.backfil"
  })
  void refusesInvalidProperty(String argument, String expectedReason) {
    assertThatThrownBy(() -> startApplication(argument)).hasStackTraceContaining(expectedReason);
  }

  private long addBook(String title) {
    Book book = new Book();
    book.title = title;
    transactions.executeWithoutResult(status -> entities.persist(book));
    return book.id;
  }

  private void enqueueTitle(String text) {
    context
        .getBean(Phasegate.class)
        .getQueue(Application.TITLE, "announcements")
        .enqueue(new Title(text))
        .getOrThrow();
  }

  private void renameOnOtherThread(long id, String title) {
    CompletableFuture.runAsync(
            () ->
                transactions.execute(
                    status -> jdbc.update("UPDATE books SET title = ? WHERE id = ?", title, id)),
            task -> new Thread(task).start())
        .join();
  }

  private String getTitle(long id) {
    return library.getTitle(id, () -> {}).text();
  }

  private void waitUntilCached(long id) {
    waitUntilCached(library, id, () -> new Title(entities.find(Book.class, id).title));
  }

  private static void waitUntilCached(Library reader, long id, Supplier<Title> loader) {
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              AtomicBoolean loaded = new AtomicBoolean();
              reader.loadTitle(
                  id,
                  () -> {
                    loaded.set(true);
                    return loader.get();
                  });
              return !loaded.get();
            });
  }
}
