package io.phasegate.testkit;

import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** Supplies a {@link FormatTester} parameter, set up from JUnit's configuration parameters. */
public final class FormatExtension extends TypeBasedParameterResolver<FormatTester> {
  @Override
  public FormatTester resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return new FormatTester(
        context.getConfigurationParameter("phasegate.seed", Long::parseLong).orElse(1L),
        context.getConfigurationParameter("phasegate.recordCount", Integer::parseInt).orElse(200),
        new ReleasedLayouts(
            Path.of(
                context
                    .getConfigurationParameter("phasegate.layoutDirectory")
                    .orElse("src/test/layouts")),
            context
                .getConfigurationParameter(ReleasedLayouts.RECORD_PARAMETER, Boolean::parseBoolean)
                .orElse(false)));
  }
}
