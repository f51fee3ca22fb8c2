/** Opens a cluster's stores. */
@NullMarked
package io.phasegate.store.driver;

import org.jspecify.annotations.NullMarked;
