package io.phasegate.cli;

import picocli.CommandLine.Parameters;

/** A command that acts on the changes of one format. */
abstract class ChangeCommand extends MutatingCommand {
  @Parameters(index = "0", paramLabel = "FORMAT", description = "The name of the format.")
  String format;
}
