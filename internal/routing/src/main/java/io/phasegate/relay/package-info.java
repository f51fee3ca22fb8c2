/** The optional tier between applications and store nodes, which docs/deployment.md describes. */
@NullMarked
package io.phasegate.relay;

import org.jspecify.annotations.NullMarked;
