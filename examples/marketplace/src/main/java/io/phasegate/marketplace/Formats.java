package io.phasegate.marketplace;

import io.phasegate.core.format.Format;

/**
 * The formats that differ between releases.
 *
 * @param listing a table row, which is read through the cache
 * @param login a cache entry with no table behind it
 * @param order a message
 */
public record Formats<L extends Listing, S, O extends Order>(
    Format<L> listing, Format<S> login, Format<O> order, Types<L, S, O> types) {
  /** The classes of the newest versions, into which the web program parses requests. */
  public record Types<L, S, O>(Class<L> listing, Class<S> login, Class<O> order) {}
}
