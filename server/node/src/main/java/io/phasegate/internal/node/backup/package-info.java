/**
 * Takes online backups of the coordinator, the table and the queue, and restores nodes from them.
 */
@NullMarked
package io.phasegate.internal.node.backup;

import org.jspecify.annotations.NullMarked;
