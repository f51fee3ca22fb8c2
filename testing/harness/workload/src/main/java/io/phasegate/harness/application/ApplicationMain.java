package io.phasegate.harness.application;

import io.phasegate.core.PhasegateException;
import io.phasegate.harness.history.HarnessJson;
import io.phasegate.harness.spec.ApplicationSpec;
import io.phasegate.harness.spec.ProcessProtocol;
import io.phasegate.harness.spec.Task;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry point of an application process. {@link ProcessProtocol} describes its control. */
public final class ApplicationMain {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationMain.class);

  private ApplicationMain() {}

  public static void main(String[] arguments) {
    // The history of a process that has lost a thread would be incomplete without showing it.
    Thread.setDefaultUncaughtExceptionHandler(ApplicationMain::exitWithError);
    if (arguments.length != 1) {
      throw new IllegalArgumentException(
          "argumentCount=" + arguments.length + "; the only argument is the specification file");
    }
    try (Application application =
        new Application(HarnessJson.readFile(Path.of(arguments[0]), ApplicationSpec.class))) {
      runTask(application, new RunnerConnection());
    } catch (IOException | InterruptedException e) {
      exitWithError(Thread.currentThread(), e);
    }
    System.exit(0);
  }

  private static void runTask(Application application, RunnerConnection runner)
      throws IOException, InterruptedException {
    Task task = application.spec.task();
    if (task instanceof Task.Serve serve) {
      new ServeTask(application, serve).serveTraffic(runner);
    } else if (task instanceof Task.Join join) {
      new JoinTask(application, join).awaitTriggers(runner);
    } else {
      runner.haltWhenInputEnds();
      Session session = application.sessionOpener.openSession(0).join();
      runner.reportReady();
      if (task instanceof Task.Load load) {
        new LoadTask(application, session, load).loadDatasets();
      } else if (task instanceof Task.Drain drain) {
        new DrainTask(application, session, drain).drainQueues();
      } else {
        new VerifyTask(application, session, (Task.Verify) task).verifyDatasets();
      }
      session.closeAsync().join();
    }
  }

  private static void exitWithError(Thread thread, Throwable error) {
    try {
      LOGGER.error("thread={} failed", thread.getName(), error);
    } finally {
      Runtime.getRuntime()
          .halt(
              PhasegateException.from(error).getCode() == ErrorCode.NOT_ADMITTED
                  ? ProcessProtocol.EXIT_NOT_ADMITTED
                  : 1);
    }
  }
}
