package io.phasegate.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.internal.cli.plan.DryRun;
import io.phasegate.internal.cli.plan.GenerationScans;
import io.phasegate.internal.cli.plan.PlanReport;
import io.phasegate.internal.cli.plan.TableTrial;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.postgres.column.ColumnChangeReport;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "plan",
    description = {
      "Converts stored records up and down with the converters of a jar, and writes nothing.",
      "It exits with 1 if a record fails to convert.",
      "For a SQL table, it lists the affected objects and the DDL, and exits with 3 on a refusal."
    },
    footer = {
      "%nExamples:",
      "  phasegate plan cart web.jar",
      "  phasegate plan cart web.jar --all --rate 50000"
    })
final class PlanCommand extends OperatorCommand {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofHours(1);
  private static final int DEFAULT_SAMPLE_SIZE = 100_000;

  @Parameters(index = "0", paramLabel = "FORMAT", description = "The name of the format.")
  private String formatName;

  @Parameters(index = "1", paramLabel = "JAR", description = "A build with the old and new codecs.")
  private Path jarFile;

  @Mixin private JarOptions jarOptions;

  @Option(
      names = "--to",
      paramLabel = "VERSION",
      converter = Arguments.PositiveIntegerConverter.class,
      description = "The new version. Default: the newest of the jar.")
  private @Nullable Integer targetVersion;

  @Option(
      names = "--sample",
      paramLabel = "COUNT",
      converter = Arguments.PositiveIntegerConverter.class,
      description =
          "The approximate number of records to read. Default: " + DEFAULT_SAMPLE_SIZE + ".")
  private @Nullable Integer sampleSize;

  @Option(names = "--all", description = "Read every record. The default --timeout is 1h.")
  private boolean allRecords;

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      converter = Arguments.PositiveIntegerConverter.class,
      description = "The number of shards to read at once. Default: ${DEFAULT-VALUE}.")
  private int threadCount = 4;

  @Option(
      names = "--rate",
      paramLabel = "N",
      converter = Arguments.PositiveIntegerConverter.class,
      description = "Estimate the duration at N records a second. Default: a prediction.")
  private @Nullable Integer recordsPerSecond;

  @Override
  Duration getCallTimeout() {
    return Collections.min(List.of(DEFAULT_CALL_TIMEOUT, super.getCallTimeout()));
  }

  @Override
  int runCommand(AdminClient admin) throws IOException {
    if (allRecords && sampleSize != null) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "--all excludes --sample=" + sampleSize);
    }
    try (BuildJar jar = jarOptions.openJar(jarFile)) {
      FormatCapability sqlTable = jar.loadSqlTables().get(formatName);
      if (sqlTable != null) {
        return planSqlTable(sqlTable);
      }
      Format<?> format = selectFormat(jar.loadFormats());
      Supplier<FleetState> stateReader =
          () -> admin.getStatus(formatName).join().getCommittedState();
      DryRun dryRun =
          new DryRun(
              format,
              Objects.requireNonNullElse(targetVersion, format.getNewestVersion()),
              getMaxRecordCount(),
              threadCount,
              recordsPerSecond,
              options.getTimeout(DEFAULT_TIMEOUT));
      PlanReport report =
          GenerationScans.runInOneGeneration(
              stateReader,
              state -> callStores((environment, stores) -> dryRun.createReport(stores, state)));
      printResult(new ObjectMapper().<JsonNode>valueToTree(report), PlanText.formatReport(report));
      return report.failureCount() == 0 ? ExitCode.SUCCESS : ExitCode.FAILURE;
    }
  }

  private long getMaxRecordCount() {
    return allRecords
        ? Long.MAX_VALUE
        : Objects.requireNonNullElse(sampleSize, DEFAULT_SAMPLE_SIZE);
  }

  private int planSqlTable(FormatCapability declared) {
    FormatCapability table =
        declared.toBuilder()
            .clearVersions()
            .addAllVersions(
                declared.getVersionsList().stream()
                    .filter(layout -> targetVersion == null || layout.getVersion() <= targetVersion)
                    .toList())
            .build();
    List<ColumnChangeReport> reports =
        callStores(
            (environment, stores) ->
                TableTrial.planColumnChanges(stores, table, getMaxRecordCount()));
    printResult(
        new ObjectMapper().<JsonNode>valueToTree(Map.of("changes", reports)),
        PlanText.formatColumnChanges(formatName, reports));
    return ExitCode.SUCCESS;
  }

  private Format<?> selectFormat(Map<String, Format<?>> formats) {
    Format<?> format = formats.get(formatName);
    if (format == null) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "jar=%s has no format=%s, only %s".formatted(jarFile, formatName, formats.keySet()));
    }
    return format;
  }
}
