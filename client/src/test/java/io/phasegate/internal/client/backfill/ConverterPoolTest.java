package io.phasegate.internal.client.backfill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.rpc.SystemEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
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

    assertThat(batch.convertRemaining()).isTrue();

    assertThatThrownBy(batch.getCompletion()::join)
        .hasMessageContaining("OVERLOADED")
        .hasMessageContaining("Java heap space");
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
        format,
        state,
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
}
