/** Runs a scenario on real processes, and checks its history. */
@NullMarked
package io.phasegate.harness.runner;

import org.jspecify.annotations.NullMarked;
