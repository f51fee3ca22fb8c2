package io.phasegate.harness.application;

import io.phasegate.client.Phasegate;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.Stores;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.EventLog;
import io.phasegate.harness.history.HarnessClock;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.HistoryFile;
import io.phasegate.harness.spec.ApplicationSpec;
import io.phasegate.harness.spec.Task;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.membership.TrackingTransport;
import io.phasegate.protocol.StoreKind;
import io.phasegate.relay.RelayTransport;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.config.ClusterFile;
import io.phasegate.rpc.netty.NettyTransport;
import io.phasegate.store.driver.StoreConnector;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** What the sessions and tasks of one process share. */
final class Application implements Closeable {
  /** The load that one I/O thread carries with most of its time to spare. */
  private static final int OPERATIONS_PER_SECOND_PER_IO_THREAD = 25_000;

  private static final int BACKFILL_THREADS_PER_IO_THREAD = 4;

  final ApplicationSpec spec;
  final Recorder recorder;
  final List<RecordedDataset<?>> datasets = new ArrayList<>();
  final Stores stores;
  final SessionOpener sessionOpener;
  final SqlTransactions sqlTransactions = new SqlTransactions();
  private final SeparateStores separateStores;
  private final SystemEnvironment environment = new SystemEnvironment();
  private final ApplicationTransport transport;
  private final RelayTransport relayTransport;
  private final TrackingTransport trackingTransport;
  private final ClusterConfig cluster;
  private final Map<String, Format<?>> formats = new TreeMap<>();
  private final String buildName;

  Application(ApplicationSpec spec) throws IOException {
    this.spec = spec;
    buildName = spec.releaseJar().getFileName().toString().replaceFirst("\\.jar$", "");
    cluster = ClusterFile.load(spec.clusterFile());
    List<Dataset<?>> definitions = ReleaseLoader.loadDatasets(spec);
    definitions.stream()
        .flatMap(ReleaseLoader::streamFormats)
        .forEach(format -> formats.put(format.getName(), format));
    int threadCount = getThreadCount(spec.task());
    recorder =
        new Recorder(
            spec,
            describeProcess(definitions),
            spec.task() instanceof Task.Verify ? threadCount : 1);
    for (Dataset<?> definition : definitions) {
      datasets.add(new RecordedDataset<>(definition, datasets.size(), spec.data(), recorder));
    }
    transport =
        new ApplicationTransport(
            cluster, () -> NettyTransport.create(cluster, Role.APPLICATION, threadCount));
    relayTransport =
        new RelayTransport(cluster, environment, transport, spec.data().slice().index());
    trackingTransport = new TrackingTransport(cluster, relayTransport);
    stores = StoreConnector.openStores(cluster, environment, trackingTransport);
    separateStores = new SeparateStores(cluster, environment, trackingTransport, stores);
    sessionOpener = new SessionOpener(this::createBuilder, recorder);
  }

  RecordedDataset<?> getDataset(String name) {
    return datasets.stream()
        .filter(dataset -> dataset.definition.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "dataset=" + name + " is not in recordCounts=" + spec.data().recordCounts()));
  }

  /** Opens stores that bypass the relays, for a bulk transfer with few nodes. */
  Stores openDirectStores() {
    return StoreConnector.openStores(cluster, environment, transport);
  }

  /** Shows {@code visitor} the entries of {@code dataset} in the slice's other processes. */
  void forEachEarlierEntry(RecordedDataset<?> dataset, Consumer<HistoryEntry> visitor)
      throws IOException {
    Map<String, Integer> datasetIndexes = new HashMap<>();
    for (Event event : EventLog.readEvents(spec.historyDirectory())) {
      if (event instanceof Event.ProcessStarted started && !started.process().equals(spec.name())) {
        datasetIndexes.put(
            started.process(),
            started.datasets().stream()
                .map(Event.DatasetInfo::name)
                .toList()
                .indexOf(dataset.definition.name()));
      }
    }
    for (HistoryFile file : HistoryFile.openFiles(spec.historyDirectory())) {
      Integer datasetIndex = datasetIndexes.get(file.getProcess());
      if (datasetIndex != null) {
        file.forEachEntry(
            entry -> {
              if (entry.getDataset() == datasetIndex) {
                visitor.accept(entry);
              }
            });
      }
    }
  }

  /** Returns a source of seeds that the run's seed and the process index determine. */
  SplittableRandom createSeeds() {
    return new SplittableRandom(new SplittableRandom(spec.seed()).nextLong() + spec.processIndex());
  }

  static String getCacheKeyPrefix(Dataset<?> dataset) {
    return dataset.name() + ":";
  }

  @Override
  public void close() throws IOException {
    stores.close();
    separateStores.close();
    sqlTransactions.close();
    relayTransport.close();
    transport.close();
    environment.close();
    recorder.close();
  }

  private Phasegate.Builder createBuilder(int backfillThreadCount) {
    Phasegate.Builder builder =
        Phasegate.builder()
            .cluster(cluster)
            .service(spec.service())
            .buildName(buildName)
            .instance(spec.name())
            .environment(environment);
    if (backfillThreadCount > 0) {
      builder.stores(ConversionRecorder.wrapStores(stores, datasets), trackingTransport);
      builder.backfill(true).backfillThreadCount(backfillThreadCount);
    } else if (spec.task() instanceof Task.Serve serve && serve.separateSessions()) {
      separateStores.addToBuilder(builder, serve.poolSize());
    } else {
      builder.stores(stores, trackingTransport);
    }
    formats.values().forEach(builder::format);
    for (RecordedDataset<?> dataset : datasets) {
      Dataset<?> definition = dataset.definition;
      if (definition instanceof Dataset.DerivedEntries<?, ?> derived) {
        builder.cacheBinding(
            derived.source().format(), derived.format(), getCacheKeyPrefix(derived));
      } else if (definition instanceof Dataset.Rows
          && cluster.stores().containsKey(StoreKind.CACHE)) {
        builder.cacheBinding(
            definition.format(), definition.format(), getCacheKeyPrefix(definition));
      }
    }
    return builder;
  }

  private Event.ProcessStarted describeProcess(List<Dataset<?>> definitions) {
    return new Event.ProcessStarted(
        new HarnessClock(spec.clockOffsetNanos()).getMicros(),
        spec.name(),
        spec.service(),
        buildName,
        definitions.stream().map(Application::describeDataset).toList(),
        formats.values().stream().collect(Collectors.toMap(Format::getName, Format::getVersions)));
  }

  /**
   * Derived entries take the name of their source, whose writes their reads are checked against.
   */
  private static Event.DatasetInfo describeDataset(Dataset<?> dataset) {
    return new Event.DatasetInfo(
        dataset instanceof Dataset.DerivedEntries<?, ?> derived
            ? derived.source().name()
            : dataset.name(),
        dataset.format().getName());
  }

  private static int getThreadCount(Task task) {
    if (task instanceof Task.Serve serve) {
      double rate = serve.traffic().stream().mapToDouble(Task.Traffic::ratePerSecond).sum();
      return 1
          + (int) (rate / OPERATIONS_PER_SECOND_PER_IO_THREAD)
          + serve.backfillThreadCount() / BACKFILL_THREADS_PER_IO_THREAD;
    }
    if (task instanceof Task.Load load) {
      return load.threadCount();
    }
    if (task instanceof Task.Verify verify) {
      return verify.threadCount();
    }
    return task instanceof Task.Drain ? Math.min(8, Runtime.getRuntime().availableProcessors()) : 1;
  }
}
