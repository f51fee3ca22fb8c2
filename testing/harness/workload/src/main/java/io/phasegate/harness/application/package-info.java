/** The application process: it runs one task with one release and records its history. */
@NullMarked
package io.phasegate.harness.application;

import org.jspecify.annotations.NullMarked;
