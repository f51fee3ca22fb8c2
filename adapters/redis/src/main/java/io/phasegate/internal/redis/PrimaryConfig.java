package io.phasegate.internal.redis;

import io.lettuce.core.RedisURI;
import io.phasegate.core.config.Address;
import java.time.Duration;
import java.util.List;

/**
 * How to find the primary of one group.
 *
 * @param uri an endpoint that follows the primary. With {@code sentinels}, its host is the name
 *     under which they monitor the primary.
 */
record PrimaryConfig(RedisURI uri, List<RedisURI> sentinels) {
  /** Returns the URI of one server of the group, with the group's credentials. */
  RedisURI createUri(Address address, Duration timeout) {
    return RedisURI.builder(uri)
        .withHost(address.host())
        .withPort(address.port())
        .withTimeout(timeout)
        .build();
  }

  Address getEndpoint() {
    return new Address(uri.getHost(), uri.getPort());
  }

  /** Omits the sentinels, which can be replaced without emptying the cache. */
  String describeDatabase() {
    return getEndpoint() + "/" + uri.getDatabase();
  }
}
