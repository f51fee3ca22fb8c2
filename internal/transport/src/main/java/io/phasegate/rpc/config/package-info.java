/** Loads and validates the cluster file. */
@NullMarked
package io.phasegate.rpc.config;

import org.jspecify.annotations.NullMarked;
