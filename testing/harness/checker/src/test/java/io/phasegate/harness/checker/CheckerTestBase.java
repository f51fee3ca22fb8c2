package io.phasegate.harness.checker;

import io.phasegate.harness.spec.KeySlice;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A run with one process that has only version 1 and one that has versions 1 and 2. */
abstract class CheckerTestBase {
  RecordedRun run;
  RecordedProcess oldProcess;
  RecordedProcess newProcess;

  @BeforeEach
  void startRun(@TempDir Path directory) throws IOException {
    run = new RecordedRun(directory, KeySlice.ALL);
    oldProcess = run.startProcess("old", 1);
    newProcess = run.startProcess("new", 1, 2);
  }
}
