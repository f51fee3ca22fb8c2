/** The typed outcomes of reads and writes. */
@NullMarked
package io.phasegate.client.result;

import org.jspecify.annotations.NullMarked;
