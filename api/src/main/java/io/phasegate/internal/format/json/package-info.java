/** Reading, writing and describing JSON payloads with Jackson. */
@NullMarked
package io.phasegate.internal.format.json;

import org.jspecify.annotations.NullMarked;
