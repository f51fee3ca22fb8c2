/** What the table and the queue share: the fence, scans and the conversion of records. */
@NullMarked
package io.phasegate.internal.postgres.store;

import org.jspecify.annotations.NullMarked;
