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
  /** Returns these formats with {@code newLogin}, whose newest version is {@code loginType}. */
  public <N> Formats<L, N, O> withLogin(Format<N> newLogin, Class<N> loginType) {
    return new Formats<>(
        listing, newLogin, order, new Types<>(types.listing(), loginType, types.order()));
  }

  /** The classes of the newest versions, into which the web program parses requests. */
  public record Types<L, S, O>(Class<L> listing, Class<S> login, Class<O> order) {}
}
