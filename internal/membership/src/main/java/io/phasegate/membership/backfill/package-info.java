/** The coordinator's RPC methods for backfill workers and operators. */
@NullMarked
package io.phasegate.membership.backfill;

import org.jspecify.annotations.NullMarked;
