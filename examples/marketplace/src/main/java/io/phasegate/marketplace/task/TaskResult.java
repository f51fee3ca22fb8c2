package io.phasegate.marketplace.task;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.RecordModel;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Counts how often a task was run. */
public record TaskResult(long taskId, int runCount) {
  static final int OTHER_FIELD_BYTES = 60;

  private static final Format<TaskResult> FORMAT =
      Format.define("task-result", 1, JsonCodec.of(TaskResult.class));

  static <T> Dataset<T> createDataset(
      Format<T> format, RecordModel<T> model, ToLongFunction<T> idReader) {
    return new Dataset.Messages<>(
        "tasks",
        format,
        model,
        idReader,
        phasegate ->
            message -> {
              long taskId = idReader.applyAsLong(message.getValue());
              String key = Long.toString(taskId);
              return message.runOnceAsync(
                  key,
                  transaction -> {
                    transaction.update(
                        phasegate.getTable(FORMAT),
                        key,
                        previous ->
                            new TaskResult(
                                taskId, previous.map(TaskResult::runCount).orElse(0) + 1));
                    return CompletableFuture.allOf();
                  });
            },
        new Dataset.Effect<>(FORMAT, Long::toString, TaskResult::taskId, TaskResult::runCount));
  }
}
