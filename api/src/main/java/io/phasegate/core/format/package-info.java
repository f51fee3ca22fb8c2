/** Record formats: codecs, converters, fingerprints, and the residuals of lossy changes. */
@NullMarked
package io.phasegate.core.format;

import org.jspecify.annotations.NullMarked;
