package io.phasegate.marketplace.task;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.harness.workload.RecordModel;
import io.phasegate.harness.workload.RecordSeed;

/** A background task. */
public record TaskV1(long id, long editId, Kind kind, String text) {
  public static final Format<TaskV1> FORMAT = Format.define("task", 1, JsonCodec.of(TaskV1.class));

  public static final Dataset<TaskV1> DATASET =
      TaskResult.createDataset(
          FORMAT, RecordModel.of(TaskV1::generateTask, TaskV1::editId), TaskV1::id);

  /** The job type. */
  public enum Kind {
    EMAIL
  }

  private static TaskV1 generateTask(RecordSeed seed) {
    return new TaskV1(
        seed.getKey(), seed.getWriteId(0), Kind.EMAIL, seed.nextText(TaskResult.OTHER_FIELD_BYTES));
  }
}
