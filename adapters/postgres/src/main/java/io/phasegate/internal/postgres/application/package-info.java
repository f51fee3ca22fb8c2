/** The library's part in the transactions and pooled connections of an application. */
@NullMarked
package io.phasegate.internal.postgres.application;

import org.jspecify.annotations.NullMarked;
