package io.phasegate.marketplace.task;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.RecordModel;
import io.phasegate.harness.workload.RecordSeed;

/** A background task, which can also be a refund. {@code traceId} is 0 in a converted task. */
public record TaskV2(long id, long editId, Kind kind, long traceId, String text) {
  private static final int TRACE_GROUP = 1;

  /** The job type. */
  public enum Kind {
    EMAIL,
    REFUND
  }

  /** Returns the dataset of a release that has only version 2. */
  public static Dataset<TaskV2> createDataset() {
    return createDataset(Format.define("task", 2, JsonCodec.of(TaskV2.class)));
  }

  /** Returns the dataset of a release that also has version 1. */
  public static Dataset<TaskV2> createConvertingDataset() {
    return createDataset(
        TaskV1.FORMAT.addVersion(
            2, JsonCodec.of(TaskV2.class), TaskV2::upgradeTask, TaskV2::downgradeTask));
  }

  private static Dataset<TaskV2> createDataset(Format<TaskV2> format) {
    return TaskResult.createDataset(
        format,
        RecordModel.of(TaskV2::generateTask, TaskV2::editId)
            .withFieldGroup(TRACE_GROUP, TaskV2::traceId),
        TaskV2::id);
  }

  private static TaskV2 upgradeTask(TaskV1 task) {
    return new TaskV2(task.id(), task.editId(), Kind.valueOf(task.kind().name()), 0, task.text());
  }

  /** Throws for a refund, which therefore waits for a consumer with version 2. */
  private TaskV1 downgradeTask() {
    return new TaskV1(id, editId, TaskV1.Kind.valueOf(kind.name()), text);
  }

  /** Half of the tasks that a release with version 2 sends are refunds. */
  private static TaskV2 generateTask(RecordSeed seed) {
    long traceId = seed.getWriteId(TRACE_GROUP);
    String text = seed.nextText(TaskResult.OTHER_FIELD_BYTES);
    Kind kind = traceId != 0 && seed.nextInt(2) == 0 ? Kind.REFUND : Kind.EMAIL;
    return new TaskV2(seed.getKey(), seed.getWriteId(0), kind, traceId, text);
  }
}
