/**
 * Background work that completes what crashed processes left in the table. Not for applications.
 */
@NullMarked
package io.phasegate.internal.client.maintenance;

import org.jspecify.annotations.NullMarked;
