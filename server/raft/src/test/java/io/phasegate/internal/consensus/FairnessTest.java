package io.phasegate.internal.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.rpc.Priority;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FairnessTest {
  private static final int LIMIT_BYTES = 16 << 20;
  private static final CommandOrigin OTHER_SERVICE = new CommandOrigin(2, 0);

  private record Item(CommandOrigin origin, int byteCount, int number) {}

  private final FairQueue<Item> queue = new FairQueue<>(100_000, Item::origin, Item::byteCount);
  private final PendingBytes pendingBytes = new PendingBytes("group", LIMIT_BYTES, null);

  @Test
  void queueWithoutBacklogKeepsArrivalOrder() {
    List<Item> items =
        IntStream.range(0, 10)
            .mapToObj(number -> new Item(new CommandOrigin(number / 6, number / 3), 9000, number))
            .toList();
    items.forEach(queue::add);

    assertThat(removeItems(10)).isEqualTo(items);
  }

  @Test
  void backlogGivesEqualBytesToServicesAndThenToSessions() {
    CommandOrigin largeSender = new CommandOrigin(1, 1);
    CommandOrigin smallSender = new CommandOrigin(1, 2);
    addItems(largeSender, 1000, 30_000);
    addItems(smallSender, 5000, 1000);
    addItems(OTHER_SERVICE, 5000, 1000);

    List<Item> removed = removeItems(3000);

    assertThat(sumBytes(removed, OTHER_SERVICE)).isBetween(1_900_000, 2_050_000);
    assertThat(sumBytes(removed, smallSender)).isBetween(950_000, 1_050_000);
    assertThat(sumBytes(removed, largeSender)).isBetween(950_000, 1_050_000);
    assertThat(removed.stream().filter(item -> item.origin().equals(smallSender)).map(Item::number))
        .isSorted();
  }

  @Test
  void removesOldItemsOfEverySession() {
    addItems(new CommandOrigin(1, 1), 10, 30_000);
    addItems(OTHER_SERVICE, 5, 30_000);

    assertThat(queue.removeOldest(item -> item.number() < 8)).hasSize(13);

    assertThat(removeItems(queue.size())).extracting(Item::number).containsExactly(8, 9);
  }

  @Test
  void oneSessionReachesTheLimitAndLeavesRoomForItsService() {
    CommandOrigin sibling = new CommandOrigin(1, 99);
    fillWithSessions(1);

    assertThat(pendingBytes.getByteCount(Priority.FOREGROUND)).isEqualTo(LIMIT_BYTES);
    assertThat(pendingBytes.isCongested(new CommandOrigin(1, 0))).isTrue();
    assertThat(pendingBytes.isCongested(sibling)).isFalse();
    assertThat(tryReserve(sibling)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 2000})
  void oneServiceLeavesRoomForAnother(int sessionCount) {
    fillWithSessions(sessionCount);

    assertThat(pendingBytes.isCongested(OTHER_SERVICE)).isFalse();
    assertThat(Collections.nCopies(10, OTHER_SERVICE)).allMatch(this::tryReserve);
  }

  private void fillWithSessions(int sessionCount) {
    for (int index = 0; index < 4000; index++) {
      tryReserve(new CommandOrigin(1, index % sessionCount));
    }
  }

  private boolean tryReserve(CommandOrigin origin) {
    try {
      pendingBytes.reserveBytes(Priority.FOREGROUND, origin, 32 << 10);
      return true;
    } catch (PhasegateException e) {
      return false;
    }
  }

  private void addItems(CommandOrigin origin, int count, int byteCount) {
    IntStream.range(0, count).forEach(number -> queue.add(new Item(origin, byteCount, number)));
  }

  private List<Item> removeItems(int count) {
    return Stream.generate(queue::remove).limit(count).toList();
  }

  private static int sumBytes(List<Item> items, CommandOrigin origin) {
    return items.stream()
        .filter(item -> item.origin().equals(origin))
        .mapToInt(Item::byteCount)
        .sum();
  }
}
