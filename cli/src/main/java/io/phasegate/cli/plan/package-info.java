/** The dry run of a change on stored records. */
@NullMarked
package io.phasegate.cli.plan;

import org.jspecify.annotations.NullMarked;
