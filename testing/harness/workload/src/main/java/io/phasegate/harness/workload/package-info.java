/** The interface that a workload jar implements. */
@NullMarked
package io.phasegate.harness.workload;

import org.jspecify.annotations.NullMarked;
