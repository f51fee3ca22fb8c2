/** Places a scenario's instances on several machines, and keeps their runners in step. */
@NullMarked
package io.phasegate.harness.hosts;

import org.jspecify.annotations.NullMarked;
