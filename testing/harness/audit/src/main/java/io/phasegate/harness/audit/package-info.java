/** A black-box check of the guarantees, through the client API and the command line only. */
@NullMarked
package io.phasegate.harness.audit;

import org.jspecify.annotations.NullMarked;
