package io.phasegate.harness.hosts;

import io.phasegate.core.config.Address;
import io.phasegate.harness.deployment.RunLog;
import io.phasegate.harness.hosts.Placement.Host;
import io.phasegate.harness.process.Machines;
import io.phasegate.harness.process.Network;
import io.phasegate.harness.process.PacketFilter;
import io.phasegate.harness.process.RunFailure;
import io.phasegate.harness.process.Supervisor;
import io.phasegate.harness.spec.KeySlice;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.internal.rpc.tls.TlsCredentials;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import io.phasegate.rpc.netty.NettyTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The machines of a host list, as one of them sees the others. The harness never changes a real
 * network or stops a machine: it waits until it observes such a fault.
 */
public final class HostNetwork implements Network, Machines, AutoCloseable {
  private static final int PROGRESS_PORT = 11_998;
  private static final int PROBE_PORT = 11_999;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final long PROBE_INTERVAL_MILLIS = 200;

  /** The silence that shows a partition, once the other host has answered. */
  private static final Duration PARTITION_SILENCE = Duration.ofSeconds(3);

  /** The same before its first answer, because a network may take seconds to set up a link. */
  private static final Duration INITIAL_PARTITION_SILENCE = Duration.ofSeconds(20);

  /** Keeps a host's report small, and the status polls cheap for a coordinator of thousands. */
  private static final int SAMPLING_INTERVAL_FACTOR = 10;

  private static final long MIN_PRINTED_WAIT_MILLIS = 1000;

  private final RunLog log;
  private final Placement placement;
  private final HostOptions options;
  private final Host localHost;
  private final Transport transport;
  private final ProgressExchange exchange;
  private final @Nullable ProgressForwarder forwarder;
  private final MachineSampler sampler = new MachineSampler();
  private final UsageRecorder usage = new UsageRecorder();
  private final Collection<Integer> lostHostIndexes = new ConcurrentLinkedQueue<>();
  private volatile List<PacketFilter> currentFilters = List.of();

  public HostNetwork(Placement placement, HostOptions options, Duration runTimeout, RunLog log) {
    this.log = log;
    this.placement = placement;
    this.options = options;
    List<Host> hosts = placement.getHosts();
    localHost = hosts.get(options.index());
    transport = new NettyTransport(1, TlsCredentials.load(options.tlsDirectory(), Role.RELAY));
    transport.listenForProbes(new Address(localHost.address(), PROBE_PORT), localHost.index());
    Address serverAddress = new Address(hosts.get(0).address(), PROGRESS_PORT);
    if (options.index() == 0) {
      exchange = new ProgressServer(transport, serverAddress, hosts.size(), log);
      forwarder = null;
    } else {
      Address receiver =
          new Address(placement.getProgressReceiver(localHost).address(), PROGRESS_PORT);
      exchange =
          new ProgressClient(
              transport.openChannel(receiver), options.index(), runTimeout, System::nanoTime);
      forwarder =
          new ProgressForwarder(
              transport, new Address(localHost.address(), PROGRESS_PORT), serverAddress);
    }
  }

  @Override
  public Machines getMachines() {
    return this;
  }

  @Override
  public String getHost(String instance) {
    return placement.getHost(instance).address();
  }

  @Override
  public boolean isLocal(String instance) {
    return placement.getHost(instance).equals(localHost);
  }

  @Override
  public KeySlice getSlice() {
    return placement.findSlice(localHost).orElseThrow();
  }

  @Override
  public Optional<Path> getTlsDirectory() {
    return Optional.of(options.tlsDirectory().toAbsolutePath());
  }

  @Override
  public List<String> wrapCommand(String instance, List<String> command) {
    return command;
  }

  /** Waits until a host on the other side stops answering or, for no filters, answers again. */
  @Override
  public void setFilters(List<PacketFilter> filters) throws InterruptedException {
    boolean healing = filters.isEmpty();
    Optional<Host> witness =
        placement.findSeparatedHost(localHost, healing ? currentFilters : filters);
    if (!healing && isOperator() && witness.isEmpty()) {
      throw new RunFailure(
          "host 0, or its zone if it has no instance, must be on one side of the partition");
    }
    if (witness.isPresent() && healing) {
      while (!isReachable(witness.get())) {
        Thread.sleep(PROBE_INTERVAL_MILLIS);
      }
    } else if (witness.isPresent()) {
      waitUntilUnreachable(witness.get());
    }
    currentFilters = filters;
    if (healing) {
      exchange.waitForReconnectedHosts();
    }
  }

  private void waitUntilUnreachable(Host host) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + INITIAL_PARTITION_SILENCE.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(PROBE_INTERVAL_MILLIS);
      if (isReachable(host)) {
        deadlineNanos = System.nanoTime() + PARTITION_SILENCE.toNanos();
      }
    }
  }

  @Override
  public Optional<String> describeMachine() {
    return sampler.describeMachine(options.workDirectory());
  }

  private boolean isReachable(Host host) {
    return transport.probe(new Address(host.address(), PROBE_PORT), PROBE_TIMEOUT).join()
        instanceof ProbeResult.Answered;
  }

  @Override
  public boolean isOperator() {
    return localHost.index() == 0;
  }

  @Override
  public boolean hasApplications() {
    return placement.findSlice(localHost).isPresent();
  }

  @Override
  public boolean bootstrapsNodes() {
    return !options.recovering();
  }

  @Override
  public Path getDataDirectory(Supervisor supervisor) {
    return options.getDataDirectory();
  }

  @Override
  public Duration adjustSamplingInterval(Duration interval) {
    return interval.multipliedBy(SAMPLING_INTERVAL_FACTOR);
  }

  /** Under a partition, the hosts cannot wait for each other and proceed at their own pace. */
  @Override
  public void beginAction(String actionName) throws InterruptedException {
    if (currentFilters.isEmpty()) {
      long startNanos = System.nanoTime();
      exchange.waitForHosts();
      long waitMillis = (System.nanoTime() - startNanos) / 1_000_000;
      if (waitMillis >= MIN_PRINTED_WAIT_MILLIS) {
        log.printProgress("The other hosts took waitMillis=" + waitMillis + " longer");
      }
    }
    usage.beginAction(actionName);
  }

  @Override
  public CompletableFuture<FleetStatus> getStatus(
      Supplier<CompletableFuture<FleetStatus>> request) {
    return exchange.getStatus(request);
  }

  @Override
  public List<String> listInstancesInZone(String zone) {
    List<String> instances = placement.listInstances(host -> host.zone().equals(zone));
    if (instances.isEmpty()) {
      throw new RunFailure("zone=" + zone + " has no instance");
    }
    return instances;
  }

  @Override
  public List<String> listColocatedInstances(List<String> instances) {
    return placement.listInstances(placement.listHosts(instances)::contains);
  }

  @Override
  public void waitForLoss(List<String> instances) throws InterruptedException {
    List<Integer> hostIndexes = placement.listHosts(instances).stream().map(Host::index).toList();
    lostHostIndexes.addAll(hostIndexes);
    exchange.waitForLostHosts(hostIndexes);
  }

  @Override
  public void waitForRecovery(List<String> instances) throws InterruptedException {
    exchange.waitForRecoveredHosts(
        placement.listHosts(instances).stream().map(Host::index).toList());
  }

  /** Returns when no host needs this one's nodes. On host 0, it ends the others' timelines. */
  public void leaveTimeline(boolean recovered) throws InterruptedException {
    exchange.leaveTimeline(recovered);
    if (forwarder != null) {
      forwarder.waitForLastReports();
    }
  }

  /** Describes a silence of host 0, which fails the run although the timeline continued. */
  public Optional<String> findFailure() {
    return exchange.findFailure();
  }

  /** Returns the hosts whose loss the timeline has declared. */
  public List<Integer> getLostHostIndexes() {
    return List.copyOf(lostHostIndexes);
  }

  public List<UsageRecorder.Usage> getUsages() {
    return usage.getUsages();
  }

  @Override
  public void close() {
    exchange.close();
    transport.close();
  }
}
