package io.phasegate.internal.cli;

import java.util.List;

/** A {@link java.util.ServiceLoader} service through which another jar adds subcommands. */
public interface SubcommandProvider {
  /** Returns classes that have picocli's {@code @Command}. */
  List<Class<?>> listSubcommands();
}
