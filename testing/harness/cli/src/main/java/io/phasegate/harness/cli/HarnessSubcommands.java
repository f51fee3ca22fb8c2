package io.phasegate.harness.cli;

import io.phasegate.internal.cli.SubcommandProvider;
import java.util.List;

/** Adds the harness to the {@code phasegate} command. */
public final class HarnessSubcommands implements SubcommandProvider {
  @Override
  public List<Class<?>> listSubcommands() {
    return List.of(DemoCommand.class, ScenarioCommand.class);
  }
}
