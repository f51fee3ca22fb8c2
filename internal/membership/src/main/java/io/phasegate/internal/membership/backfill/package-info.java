/** The coordinator's RPC methods for backfill workers and operators. */
@NullMarked
package io.phasegate.internal.membership.backfill;

import org.jspecify.annotations.NullMarked;
