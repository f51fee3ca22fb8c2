package io.phasegate.internal.client.backfill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConverterPoolTest {
  record Named(String name) {}

  @Test
  void failsOnlyTheRecordWhoseConverterHangs() throws Exception {
    Semaphore release = new Semaphore(0);
    BatchConversion batch = createBatch(release::acquireUninterruptibly);
    try (SystemEnvironment environment = new SystemEnvironment();
        WorkerPool executor = environment.createWorkerPool("test", 1);
        ConverterPool pool = new ConverterPool(environment, executor, 1)) {
      executor.execute(() -> pool.convertBatch(batch));
      BatchConversion.Result result = batch.getCompletion().get(2, TimeUnit.MINUTES);
      release.release();
      assertThat(result.records())
          .extracting(record -> record.getLocator().toStringUtf8())
          .containsExactly("first", "last");
      assertThat(result.failures())
          .singleElement()
          .extracting(QuarantinedRecord::getReason)
          .asString()
          .contains("TIMEOUT");
    }
  }

  @Test
  void failsTheBatchAndQuarantinesNothingWhenMemoryRunsOut() {
    BatchConversion batch =
        createBatch(
            () -> {
              throw new OutOfMemoryError("Java heap space");
            });

    assertThat(batch.convertRemaining(() -> true)).isTrue();

    assertThatThrownBy(batch.getCompletion()::join)
        .hasMessageContaining("OVERLOADED")
        .hasMessageContaining("Java heap space");
  }

  @Test
  void convertsEachRecordOnceIfTheBatchLeavesItsThread() {
    List<ScannedRecord> records =
        IntStream.range(0, 100).mapToObj(index -> createRecord("key-" + index)).toList();
    BatchConversion batch = new BatchConversion(ScannedRecord::getEnvelope, records);

    batch.convertRemaining(() -> false);
    assertThat(batch.getCompletion()).isNotDone();
    batch.convertRemaining(() -> true);

    assertThat(batch.getCompletion().join().records())
        .extracting(ConvertedRecord::getLocator)
        .isEqualTo(records.stream().map(ScannedRecord::getLocator).toList());
  }

  @Test
  void callsListenersInOrderAsTheQueueEmpties() {
    Simulation simulation = new Simulation(1);
    SimulatedProcess process = simulation.startProcess("worker");
    List<String> events = new ArrayList<>();
    try (WorkerPool executor = process.createWorkerPool("test", 1);
        ConverterPool pool = new ConverterPool(process, executor, 1)) {
      for (String name : List.of("running", "queued", "last")) {
        pool.convertBatch(
                new BatchConversion(ScannedRecord::getEnvelope, List.of(createRecord(name))))
            .thenRun(() -> events.add(name));
      }

      assertThat(pool.checkQueueSpace(() -> events.add("first listener"))).isFalse();
      assertThat(pool.checkQueueSpace(() -> events.add("second listener"))).isFalse();
      simulation.runFor(Duration.ofSeconds(1));

      assertThat(events)
          .hasSize(5)
          .containsSubsequence("queued", "first listener", "second listener");
      assertThat(pool.checkQueueSpace(() -> {})).isTrue();
    }
  }

  @Test
  void addsThreadsForALowProcessorShareUpToOneForEachProcessor() {
    assertThat(ConverterPool.computeThreadLimit(4, 0.95, 32)).isEqualTo(4);
    assertThat(ConverterPool.computeThreadLimit(4, 0.5, 32)).isEqualTo(8);
    assertThat(ConverterPool.computeThreadLimit(20, 0.5, 32)).isEqualTo(32);
    assertThat(ConverterPool.computeThreadLimit(4, 0.5, 2)).isEqualTo(4);
  }

  @Test
  void chargesARunnableThreadOnlyItsProcessorTime() {
    assertThat(new StallTimer(Thread.currentThread()).sampleThread(Duration.ofDays(1)))
        .isLessThan(Duration.ofDays(1));
  }

  /** Returns three records, of which the converter runs {@code fault} for the second. */
  private static BatchConversion createBatch(Runnable fault) {
    Format<Named> format =
        Format.define("user", 1, JsonCodec.of(Named.class))
            .addVersion(
                2,
                JsonCodec.of(Named.class),
                old -> {
                  if (old.name().equals("faulty")) {
                    fault.run();
                  }
                  return old;
                },
                value -> value);
    FormatState state =
        FormatState.newBuilder().addAllLiveVersions(List.of(1, 2)).setWriteVersion(2).build();
    return new BatchConversion(
        record -> format.convert(record.getEnvelope(), state),
        Stream.of("first", "faulty", "last").map(ConverterPoolTest::createRecord).toList());
  }

  private static ScannedRecord createRecord(String name) {
    return ScannedRecord.newBuilder()
        .setLocator(ByteString.copyFromUtf8(name))
        .setEnvelope(
            Envelope.newBuilder()
                .setVersion(1)
                .setPayload(ByteString.copyFromUtf8("{\"name\":\"" + name + "\"}")))
        .build();
  }

  @Test
  void returnsEachRecordInOnePartialResultAndOmitsThoseBeyondTheRange() {
    List<BatchConversion.Result> results = new ArrayList<>();
    AtomicReference<BatchConversion> batch = new AtomicReference<>();
    batch.set(
        new BatchConversion(
            record -> {
              if (record.getLocator().toStringUtf8().equals("c")) {
                results.add(batch.get().takePartialResult().orElseThrow());
                batch.get().limitRange(ByteString.copyFromUtf8("e"));
              }
              return record.getEnvelope();
            },
            Stream.of("a", "b", "c", "d", "e").map(ConverterPoolTest::createRecord).toList()));

    batch.get().convertRemaining(() -> true);
    results.add(batch.get().getCompletion().join());

    assertThat(results)
        .noneMatch(BatchConversion.Result::isWhole)
        .extracting(
            result ->
                result.records().stream()
                    .map(record -> record.getLocator().toStringUtf8())
                    .toList())
        .containsExactly(List.of("a", "b"), List.of("c", "d"));
  }
}
