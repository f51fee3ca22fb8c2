/** The contents of a cluster file. */
@NullMarked
package io.phasegate.core.config;

import org.jspecify.annotations.NullMarked;
