package io.phasegate.cli;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that identify a build of a service. Use it as a {@code @Mixin}. */
final class BuildOptions {
  @Parameters(paramLabel = "FILE", description = "A jar, or a .json file from 'manifest --json'.")
  private Path file;

  @Option(names = "--service", paramLabel = "SERVICE", description = "The name of the service.")
  private @Nullable String service;

  @Option(
      names = "--build",
      paramLabel = "NAME",
      description = "The name of the build. Default: the jar's name without .jar.")
  private @Nullable String buildName;

  @Mixin private JarOptions jarOptions;

  /** Returns the build, whose service is empty if neither an option nor the file names it. */
  ServiceBuild readBuild() {
    ServiceBuild.Builder build = ServiceBuild.newBuilder();
    try {
      if (file.toString().toLowerCase(Locale.ROOT).endsWith(".json")) {
        JsonFormat.parser().merge(Files.readString(file), build);
      } else {
        try (BuildJar jar = jarOptions.openJar(file)) {
          jar.loadFormats()
              .values()
              .forEach(format -> build.addCapabilities(format.getCapability()));
          build.addAllCapabilities(jar.loadSqlTables().values());
          build.setClusterVersions(jar.readClusterVersions());
        }
        build.setBuild(String.valueOf(file.getFileName()).replaceFirst("\\.jar$", ""));
      }
    } catch (InvalidProtocolBufferException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "file=" + file + " is not the output of `phasegate manifest --json`: " + e.getMessage());
    } catch (IOException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "cannot read file=" + file + ": " + e);
    }
    if (build.getCapabilitiesCount() == 0) {
      throw new PhasegateException(ErrorCode.INVALID_ARGUMENT, "file=" + file + " lists no format");
    }
    if (!build.hasClusterVersions()) {
      throw new PhasegateException(
          ErrorCode.NOT_ADMITTED,
          "file=%s has no clusterVersions, like a manifest of release 0.3.0, whose library cannot connect; build the service with the cluster's release, and run `phasegate manifest --json` again"
              .formatted(file));
    }
    return build
        .setService(Objects.requireNonNullElse(service, build.getService()))
        .setBuild(Objects.requireNonNullElse(buildName, build.getBuild()))
        .build();
  }

  ServiceBuild readBuildWithService() {
    ServiceBuild build = readBuild();
    if (build.getService().isEmpty()) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "file=" + file + " names no service; add --service");
    }
    return build;
  }
}
