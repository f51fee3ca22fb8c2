/** Scenario files, and the actions of their timelines. See docs/testing/scenarios.md. */
@NullMarked
package io.phasegate.harness.timeline;

import org.jspecify.annotations.NullMarked;
