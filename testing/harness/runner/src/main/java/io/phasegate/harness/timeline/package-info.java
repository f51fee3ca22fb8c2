/** Scenario files, and the actions of their timelines. docs/scenarios.md describes each action. */
@NullMarked
package io.phasegate.harness.timeline;

import org.jspecify.annotations.NullMarked;
