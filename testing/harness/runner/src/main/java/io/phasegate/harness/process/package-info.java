/** Child processes that cannot outlive the run, and the networks that they run in. */
@NullMarked
package io.phasegate.harness.process;

import org.jspecify.annotations.NullMarked;
