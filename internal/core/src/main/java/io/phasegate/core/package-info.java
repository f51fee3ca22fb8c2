/** Errors and limits shared by every module. */
@NullMarked
package io.phasegate.core;

import org.jspecify.annotations.NullMarked;
