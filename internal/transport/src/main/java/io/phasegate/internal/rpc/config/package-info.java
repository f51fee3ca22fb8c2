/** Reads YAML files strictly. */
@NullMarked
package io.phasegate.internal.rpc.config;

import org.jspecify.annotations.NullMarked;
