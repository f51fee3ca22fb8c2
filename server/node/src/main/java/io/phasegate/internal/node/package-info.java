/** Assembles nodes from a cluster file, and starts and stops the nodes of one host. */
@NullMarked
package io.phasegate.internal.node;

import org.jspecify.annotations.NullMarked;
