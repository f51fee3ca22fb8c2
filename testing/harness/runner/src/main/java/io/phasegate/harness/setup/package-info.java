/** The parts of a scenario file that describe the cluster, the fleet and the data. */
@NullMarked
package io.phasegate.harness.setup;

import org.jspecify.annotations.NullMarked;
