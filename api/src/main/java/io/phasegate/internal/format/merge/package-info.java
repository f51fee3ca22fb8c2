/** The residuals of lossy changes: what they keep, and how they are restored after an edit. */
@NullMarked
package io.phasegate.internal.format.merge;

import org.jspecify.annotations.NullMarked;
