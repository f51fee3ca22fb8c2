/** The backfill worker, which converts the stored records of ranges that the coordinator leases. */
@NullMarked
package io.phasegate.internal.client.backfill;

import org.jspecify.annotations.NullMarked;
