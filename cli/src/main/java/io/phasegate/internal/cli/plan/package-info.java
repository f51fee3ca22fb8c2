/** The dry run of a change on stored records. */
@NullMarked
package io.phasegate.internal.cli.plan;

import org.jspecify.annotations.NullMarked;
