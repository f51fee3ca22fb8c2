/** The wrapper of an application's {@code DataSource}, and the calls that join its transactions. */
@NullMarked
package io.phasegate.internal.client.sql;

import org.jspecify.annotations.NullMarked;
