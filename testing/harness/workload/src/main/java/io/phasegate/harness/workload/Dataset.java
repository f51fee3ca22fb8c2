package io.phasegate.harness.workload;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.AsyncMessageHandler;
import io.phasegate.core.format.Format;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/** Records of one format in one store. The harness chooses the keys, which are numbered from 0. */
public sealed interface Dataset<T> {
  String name();

  Format<T> format();

  RecordModel<T> model();

  /** Table rows, which are also read through the cache if the cluster has one. */
  record Rows<T>(String name, Format<T> format, RecordModel<T> model) implements Dataset<T> {}

  /** Cache entries that {@code derivation} computes from the rows of {@code source}. */
  record DerivedEntries<R, T>(
      String name,
      Format<T> format,
      RecordModel<T> model,
      Rows<R> source,
      Function<R, T> derivation)
      implements Dataset<T> {}

  /** Cache entries with no table behind them. */
  record CacheEntries<T>(String name, Format<T> format, RecordModel<T> model)
      implements Dataset<T> {}

  /**
   * The messages of the queue called {@code name}.
   *
   * @param keyReader returns the {@link RecordSeed#getKey()} of a message
   */
  record Messages<T>(
      String name,
      Format<T> format,
      RecordModel<T> model,
      ToLongFunction<T> keyReader,
      Function<Phasegate, AsyncMessageHandler<T>> handlerFactory,
      Effect<?> effect)
      implements Dataset<T> {}

  /**
   * The row that a handler updates for each message. Each queue needs its own effect format.
   *
   * @param rowKey maps the key of a message to the key of its row
   * @param messageKeyReader returns the key of the message that a row belongs to
   * @param countReader returns how often the handler's update was applied to a row
   */
  record Effect<E>(
      Format<E> format,
      LongFunction<String> rowKey,
      ToLongFunction<E> messageKeyReader,
      ToIntFunction<E> countReader) {}
}
