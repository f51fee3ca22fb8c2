/** Schedules the conversion of stored records: leases, checkpoints, the budget and quarantine. */
@NullMarked
package io.phasegate.internal.coordinator.backfill;

import org.jspecify.annotations.NullMarked;
