/** The HTTP interface of a node: metrics, health checks, status and the dashboard. */
@NullMarked
package io.phasegate.internal.node.http;

import org.jspecify.annotations.NullMarked;
