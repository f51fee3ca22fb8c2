/** The cache on independent Redis or Valkey servers. */
@NullMarked
package io.phasegate.internal.redis;

import org.jspecify.annotations.NullMarked;
