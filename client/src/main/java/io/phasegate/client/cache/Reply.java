package io.phasegate.client.cache;

import java.util.List;
import java.util.function.Predicate;

/** The response of the replica at {@code replicaIndex} of its group. */
record Reply<R>(int replicaIndex, R response) {
  static <R> int countReplies(List<Reply<R>> replies, Predicate<R> condition) {
    int count = 0;
    for (int index = 0; index < replies.size(); index++) {
      count += condition.test(replies.get(index).response()) ? 1 : 0;
    }
    return count;
  }
}
