/** The checksummed log that all groups of a node share. Internal to the consensus module. */
@NullMarked
package io.phasegate.internal.consensus.log;

import org.jspecify.annotations.NullMarked;
