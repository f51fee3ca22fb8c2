/** Certificates for mutual TLS. */
@NullMarked
package io.phasegate.internal.rpc.tls;

import org.jspecify.annotations.NullMarked;
