/** Describing Protobuf messages, with their unknown fields and extensions. */
@NullMarked
package io.phasegate.internal.format.protobuf;

import org.jspecify.annotations.NullMarked;
