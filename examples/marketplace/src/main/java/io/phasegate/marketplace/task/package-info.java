/** Background tasks, whose version 2 adds a job type that version 1 cannot represent. */
@NullMarked
package io.phasegate.marketplace.task;

import org.jspecify.annotations.NullMarked;
