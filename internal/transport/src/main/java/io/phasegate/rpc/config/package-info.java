/** Reads and writes configuration files. */
@NullMarked
package io.phasegate.rpc.config;

import org.jspecify.annotations.NullMarked;
