/** The backfill worker, which converts the stored records of ranges that the coordinator leases. */
@NullMarked
package io.phasegate.client.backfill;

import org.jspecify.annotations.NullMarked;
