/** The checksummed log that all groups of a node share. Internal to the consensus module. */
@NullMarked
package io.phasegate.consensus.log;

import org.jspecify.annotations.NullMarked;
