/**
 * The phasegate command. Each subcommand parses arguments, calls a library and prints the result.
 */
@NullMarked
package io.phasegate.cli;

import org.jspecify.annotations.NullMarked;
