package io.phasegate.cli;

import io.phasegate.client.Phasegate;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.internal.membership.ReservedServices;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "worker",
    description = {
      "Runs the converters of a build for the backfill, until it is terminated.",
      "It runs the static initializer of the class that holds the formats, and serves no traffic."
    },
    footer = {"%nExample:", "  phasegate worker web.jar --threads 8"})
final class WorkerCommand implements Callable<Integer> {
  private static final Duration ADMISSION_CHECK_INTERVAL = Duration.ofSeconds(1);

  @Mixin private CommonOptions options;
  @Mixin private JarOptions jarOptions;
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "JAR", description = "The jar of the build.")
  private Path jarFile;

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      converter = Arguments.PositiveIntegerConverter.class,
      description = "The number of converter threads. Default: one for each processor.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (BuildJar jar = jarOptions.openJar(jarFile)) {
      Collection<Format<?>> formats = jar.loadFormats().values();
      Phasegate.Builder builder =
          Phasegate.builder()
              .cluster(options.loadCluster())
              .service(ReservedServices.WORKER)
              .buildName(jar.computeBuildName())
              .connectTimeout(options.getTimeout(Duration.ofMinutes(1)))
              .backfill(true)
              .backfillThreadCount(threadCount);
      formats.forEach(builder::format);
      try (Phasegate session = builder.connect()) {
        spec.commandLine().getErr().println("converting formats=" + formats);
        Optional<String> refusal = session.findUnreadyReason();
        while (refusal.isEmpty()) {
          Thread.sleep(ADMISSION_CHECK_INTERVAL.toMillis());
          refusal = session.findUnreadyReason();
        }
        throw new PhasegateException(ErrorCode.NOT_ADMITTED, refusal.get());
      }
    }
  }
}
