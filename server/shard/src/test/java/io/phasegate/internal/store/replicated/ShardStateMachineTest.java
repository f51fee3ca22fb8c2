package io.phasegate.internal.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.driver.protocol.DeduplicatedRequest;
import io.phasegate.internal.store.replicated.protocol.ShardProgress;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.internal.store.replicated.storage.Mutation;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.simulator.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardStateMachineTest {
  private static final byte[] COUNTER_KEY = Keys.createKey('c');
  private static final int METHOD_ID = 1;

  private final KeyValueStorage storage = new MemoryStorage(new SimulatedDisk(), Path.of("/shard"));
  private long lastIndex;

  @Test
  void deliversEachResultBeforeItAppliesTheNextCommand() {
    ShardStateMachine stateMachine =
        createStateMachine((transaction, request) -> incrementCounter(transaction));
    List<Long> countersAtDelivery = new ArrayList<>();

    stateMachine.applyEntry(
        1,
        Collections.nCopies(3, encodeCommand(Empty.getDefaultInstance())),
        result -> countersAtDelivery.add(getCounter(stateMachine)));

    assertThat(countersAtDelivery).containsExactly(1L, 2L, 3L);
  }

  @Test
  void transactionKeepsOnlyItsFirstLargeValuesOnTheHeap() {
    ShardTransaction transaction = new ShardStateMachine(storage, Map.of()).beginTransaction(0);
    List<WeakReference<byte[]>> values = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      byte[] key = Keys.createKey('v', Keys.encodeLong(index));
      storage.write(List.of(new Mutation.Put(key, new byte[1 << 20])));
      values.add(new WeakReference<>(transaction.get(key)));
      storage.write(List.of(new Mutation.Delete(key)));
    }

    System.gc();

    assertThat(values.stream().filter(value -> value.get() != null).count()).isLessThanOrEqualTo(4);
    assertThat(transaction.getCommandSequence()).as("the transaction is still in use").isPositive();
  }

  @Test
  void replaysOnlyUnappliedCommandsOfInterruptedEntry() {
    List<ByteString> entry = Collections.nCopies(3, encodeCommand(Empty.getDefaultInstance()));
    ShardStateMachine interrupted =
        createStateMachine(
            (transaction, request) -> {
              if (transaction.getLong(COUNTER_KEY) == 2) {
                throw new UncheckedIOException(new IOException("Input/output error"));
              }
              return incrementCounter(transaction);
            });
    assertThatThrownBy(() -> interrupted.applyEntry(5, entry, result -> {}))
        .isInstanceOf(UncheckedIOException.class);

    ShardStateMachine restarted =
        createStateMachine((transaction, request) -> incrementCounter(transaction));
    assertThat(restarted.loadAppliedIndex()).isZero();
    restarted.applyEntry(5, entry, result -> {});
    assertThat(restarted.loadAppliedIndex()).isEqualTo(5);
    assertThat(getCounter(restarted)).isEqualTo(3);
  }

  @Test
  void stopsWithoutSkippingACommandThatFailsOnOneReplica() {
    ShardStateMachine stateMachine =
        createStateMachine(
            (transaction, request) -> {
              throw new IllegalStateException("local defect");
            });

    assertThatThrownBy(() -> applyRequest(stateMachine, Empty.getDefaultInstance()))
        .hasMessage("local defect");
    assertThat(stateMachine.loadAppliedIndex()).isZero();
  }

  @Test
  void stopsOnAStoredValueThatDoesNotParse() {
    storage.write(List.of(new Mutation.Put(COUNTER_KEY, new byte[] {-1})));
    ShardStateMachine stateMachine =
        createStateMachine(
            (transaction, request) ->
                transaction.findMessage(COUNTER_KEY, Empty.parser()).orElseThrow());

    assertThatThrownBy(() -> applyRequest(stateMachine, Empty.getDefaultInstance()))
        .isInstanceOf(UncheckedIOException.class);
    assertThat(stateMachine.loadAppliedIndex()).isZero();
  }

  @Test
  void discardsChangesOfRefusedCommand() {
    ShardStateMachine stateMachine =
        createStateMachine(
            (transaction, request) -> {
              incrementCounter(transaction);
              transaction
                  .getRecords()
                  .insert("cart", ByteString.copyFromUtf8("a"), 1, Envelope.getDefaultInstance());
              throw new PhasegateException(ErrorCode.CONFLICT, "refused");
            });
    assertThat(applyRequest(stateMachine, Empty.getDefaultInstance())).isCompletedExceptionally();
    assertThat(stateMachine.loadAppliedIndex()).isEqualTo(1);
    assertThat(getCounter(stateMachine)).isZero();
    assertThat(stateMachine.beginTransaction(0).getState().getGroupCounts().getGroups("cart"))
        .isEmpty();
  }

  @Test
  void answersRetryFromHistoryUntilItExpiresAndBoundsHistory() {
    RequestHistory history = new RequestHistory(16);
    ShardStateMachine stateMachine =
        createStateMachine(
            (transaction, request) ->
                history.applyOnce(
                    transaction,
                    Messages.parseMessage(DeduplicatedRequest.parser(), request),
                    () -> incrementCounter(transaction)));
    for (int position = 0; position < 60; position++) {
      applyRequest(stateMachine, createRequest(position));
      for (int retried = 0; retried <= position; retried++) {
        CompletableFuture<MessageLite> retry = applyRequest(stateMachine, createRequest(retried));
        if (position - retried < 16) {
          assertThat(retry).isCompleted();
        } else {
          assertThatThrownBy(retry::join).hasMessageContaining("HISTORY_EXPIRED");
        }
      }
    }
    assertThat(getCounter(stateMachine)).isEqualTo(60);
    try (Cursor expired =
        storage.openCursor(
            Keys.createKey(Keys.HISTORY_ENTRY),
            Keys.createKey(Keys.HISTORY_ENTRY, Keys.encodeLong(40)))) {
      assertThat(expired.advance()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 99})
  void refusesStorageOfUnknownLayoutVersion(int layoutVersion) {
    storage.write(
        List.of(
            new Mutation.Put(
                Keys.createKey(Keys.PROGRESS),
                ShardProgress.newBuilder().setLayoutVersion(layoutVersion).build().toByteArray())));
    assertThatThrownBy(() -> new ShardStateMachine(storage, Map.of()))
        .hasMessageContaining("layoutVersion=" + layoutVersion);
  }

  private ShardStateMachine createStateMachine(ShardStateMachine.CommandHandler handler) {
    return new ShardStateMachine(storage, Map.of(METHOD_ID, handler));
  }

  private CompletableFuture<MessageLite> applyRequest(
      ShardStateMachine stateMachine, MessageLite request) {
    List<CompletableFuture<MessageLite>> results = new ArrayList<>();
    stateMachine.applyEntry(++lastIndex, List.of(encodeCommand(request)), results::add);
    return results.get(0);
  }

  private static ByteString encodeCommand(MessageLite request) {
    return ShardCommands.encodeCommand(METHOD_ID, ShardCommands.wrapRequest(request), 0);
  }

  private static DeduplicatedRequest createRequest(long position) {
    return DeduplicatedRequest.newBuilder()
        .setHistoryPosition(position)
        .setSequence(position)
        .build();
  }

  private static Empty incrementCounter(ShardTransaction transaction) {
    transaction.putLong(COUNTER_KEY, transaction.getLong(COUNTER_KEY) + 1);
    return Empty.getDefaultInstance();
  }

  private static long getCounter(ShardStateMachine stateMachine) {
    return stateMachine.beginTransaction(0).getLong(COUNTER_KEY);
  }
}
