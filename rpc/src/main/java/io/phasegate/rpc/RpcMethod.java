package io.phasegate.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.Set;

/**
 * A remote operation with request type {@code Q} and response type {@code R}.
 *
 * @param id the value on the wire, from 1 to 65535, never reused for another operation
 * @param allowedRoles the roles that may call it
 */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
    int id,
    String name,
    Parser<Q> requestParser,
    Parser<R> responseParser,
    Priority priority,
    Set<Role> allowedRoles) {}
