package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.result.ReadResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.TableStore;
import io.phasegate.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two builds put to one row, and each put changes a field that the other build lacks. A read must
 * return the field of the latest put of its own build, in revision order. Times are simulated.
 */
class MixedBuildsTest extends AccountFixture {
  private static final String KEY = "hot";
  private static final int PROCESS_COUNT = 10;
  private static final int PUT_COUNT = 600;

  private final Fleet<AccountV1> oldFleet =
      new Fleet<>("old", OLD_BUILD, text -> new AccountV1(0, text), AccountV1::fax);
  private final Fleet<AccountV2> newFleet =
      new Fleet<>("new", DUAL_BUILD, text -> new AccountV2(0, text), AccountV2::email);

  /** A commit then takes much longer than a read, as it does with a real disk. */
  @BeforeEach
  void delayFollowers() {
    TableStore table = cluster.getStores().getTable();
    table.getNodeIds(table.getShard(KEY)).stream()
        .skip(1)
        .forEach(nodeId -> simulation.getNetwork().delayTraffic(nodeId, Duration.ofMillis(4)));
  }

  @Test
  void putsDoNotWaitForTheCommitsOfTheOtherBuild() {
    runTraffic(1, List.of(oldFleet), index -> {});
    long oldOnlyNanos = oldFleet.takeMaxLatencyNanos();
    runTraffic(2, List.of(newFleet), index -> {});
    long newOnlyNanos = newFleet.takeMaxLatencyNanos();

    runTraffic(3, List.of(oldFleet, newFleet), index -> {});

    assertThat(oldFleet.takeMaxLatencyNanos()).isLessThan(oldOnlyNanos * 3 / 2);
    assertThat(newFleet.takeMaxLatencyNanos()).isLessThan(newOnlyNanos * 3 / 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void keepsBothFieldsWhileWritersAndNodesPause(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    runTraffic(
        seed,
        List.of(oldFleet, newFleet),
        index -> {
          if (index % 10 == 0) {
            pauseProcess(
                newFleet.applications.get(random.nextInt(PROCESS_COUNT)).process,
                random.nextInt(1, 60));
          }
          if (index % 150 == 75) {
            pauseProcess(
                cluster.getNode("table-" + random.nextInt(1, 4)).getProcess(),
                random.nextInt(1, 2000));
          }
        });
  }

  private void pauseProcess(SimulatedProcess process, int millis) {
    process.pause();
    simulation.schedule(Duration.ofMillis(millis), process::resume);
  }

  private void runTraffic(long seed, List<Fleet<?>> fleets, IntConsumer faultInjector) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int index = 0; index < PUT_COUNT; index++) {
      faultInjector.accept(index);
      fleets
          .get(random.nextInt(fleets.size()))
          .startPut(random.nextInt(PROCESS_COUNT), seed + "-" + index);
      fleets.get(random.nextInt(fleets.size())).startRead(random.nextInt(PROCESS_COUNT));
      simulation.runFor(Duration.ofNanos(random.nextLong(4_000_000)));
    }
    fleets.forEach(Fleet::checkHistory);
  }

  private final class Fleet<T> {
    final List<Application<T>> applications;
    private final Function<String, T> valueFactory;
    private final Function<T, String> fieldReader;
    private final NavigableMap<Long, String> fieldsByRevision = new TreeMap<>();
    private final List<CompletableFuture<?>> puts = new ArrayList<>();
    private final List<CompletableFuture<ReadResult<T>>> reads = new ArrayList<>();
    private long maxLatencyNanos;

    Fleet(
        String name,
        Format<T> format,
        Function<String, T> valueFactory,
        Function<T, String> fieldReader) {
      this.valueFactory = valueFactory;
      this.fieldReader = fieldReader;
      applications =
          IntStream.range(0, PROCESS_COUNT)
              .mapToObj(index -> startApplication(name + "-" + index, format))
              .toList();
      for (int index = 0; index < PROCESS_COUNT; index++) {
        startPut(index, "initial");
        checkHistory();
      }
      maxLatencyNanos = 0;
    }

    void startPut(int processIndex, String field) {
      long startNanos = simulation.getNowNanos();
      puts.add(
          applications
              .get(processIndex)
              .table
              .putAsync(KEY, valueFactory.apply(field))
              .thenAccept(
                  result -> {
                    fieldsByRevision.put(result.getOrThrow(), field);
                    maxLatencyNanos =
                        Math.max(maxLatencyNanos, simulation.getNowNanos() - startNanos);
                  }));
    }

    void startRead(int processIndex) {
      reads.add(applications.get(processIndex).table.getAsync(KEY));
    }

    long takeMaxLatencyNanos() {
      long result = maxLatencyNanos;
      maxLatencyNanos = 0;
      return result;
    }

    void checkHistory() {
      puts.forEach(simulation::awaitResult);
      startRead(0);
      for (CompletableFuture<ReadResult<T>> read : reads) {
        ReadResult.Value<T> row = (ReadResult.Value<T>) simulation.awaitResult(read);
        assertThat(fieldReader.apply(row.value()))
            .as("the field at revision=%d", row.revision())
            .isEqualTo(fieldsByRevision.floorEntry(row.revision()).getValue());
      }
      reads.clear();
    }
  }
}
