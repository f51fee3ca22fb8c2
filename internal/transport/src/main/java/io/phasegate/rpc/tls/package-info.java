/** Certificates for mutual TLS. */
@NullMarked
package io.phasegate.rpc.tls;

import org.jspecify.annotations.NullMarked;
