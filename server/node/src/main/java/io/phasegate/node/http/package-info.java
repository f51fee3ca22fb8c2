/** The HTTP interface of a node: metrics, health checks, status and the dashboard. */
@NullMarked
package io.phasegate.node.http;

import org.jspecify.annotations.NullMarked;
