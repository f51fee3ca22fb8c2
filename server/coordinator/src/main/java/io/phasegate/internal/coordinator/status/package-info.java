/** Status reports, deployment checks and the health figures that members report. */
@NullMarked
package io.phasegate.internal.coordinator.status;

import org.jspecify.annotations.NullMarked;
