/** The running cluster and fleet of a scenario, and the faults and commands that act on them. */
@NullMarked
package io.phasegate.harness.deployment;

import org.jspecify.annotations.NullMarked;
