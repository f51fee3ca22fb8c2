package io.phasegate.internal.client.backfill;

import io.phasegate.internal.client.table.RowCommitter;
import io.phasegate.protocol.RecordPass;
import java.util.List;
import java.util.function.Supplier;

/**
 * The named jobs of a build.
 *
 * @param committer is called only to run a job, because a cluster need not have a table
 */
public record RowJobSet(List<RowJob<?>> jobs, Supplier<RowCommitter> committer) {
  List<RowJob<?>> listJobs(String format) {
    return jobs.stream().filter(job -> job.format().getName().equals(format)).toList();
  }

  RowJob<?> getJob(RecordPass pass) {
    return listJobs(pass.getFormat()).stream()
        .filter(job -> job.name().equals(pass.getName()))
        .findFirst()
        .orElseThrow();
  }
}
