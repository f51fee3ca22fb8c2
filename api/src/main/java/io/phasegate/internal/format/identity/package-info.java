/** The layouts, samples and digests that identify a version and its converters. */
@NullMarked
package io.phasegate.internal.format.identity;

import org.jspecify.annotations.NullMarked;
