package io.phasegate.cli;

import static io.phasegate.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.Cache;
import io.phasegate.client.cache.SqlCache;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.format.SqlTable;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * Loaders that read another cache. Its OUTDATED entry stands for one whose invalidation is late.
 */
class NestedLoaderTest {
  record Price(long cents) {}

  private static final SqlTable PRODUCTS = SqlTable.of("products");
  private static final Format<Price> PRICE = Format.define("price", 1, JsonCodec.of(Price.class));
  private static final Optional<Price> OUTDATED = Optional.of(new Price(1));
  private static final Optional<Price> CURRENT = Optional.of(new Price(2));

  @TempDir static Path directory;
  private static PostgresCluster cluster;
  private static Phasegate client;

  private final SqlCache<Price> cards = client.getSqlCache(PRODUCTS, PRICE, "card:");
  private final SqlCache<Price> details = client.getSqlCache(PRODUCTS, PRICE, "details:");

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new PostgresCluster(directory);
    cluster.executeSql("CREATE TABLE products (id bigint PRIMARY KEY)");
    PGSimpleDataSource pool = new PGSimpleDataSource();
    pool.setUrl(cluster.server.getUri());
    client =
        cluster
            .createBuilder("1")
            .dataSource(pool)
            .cacheBinding(PRODUCTS, PRICE, "card:")
            .cacheBinding(PRODUCTS, PRICE, "details:")
            .connect();
    cluster.nodes.runSuccessfully("enforce products");
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      client.close();
      cluster.close();
    }
  }

  @Test
  void missesEntryOfAnyRowOnThreadOfLoader() throws Exception {
    fillEntry(cards, "1", () -> OUTDATED);

    assertThat(fillEntry(details, "1", () -> cards.get("1", () -> CURRENT))).isEqualTo(CURRENT);
    assertThat(fillEntry(details, "2", () -> cards.get("1", () -> CURRENT))).isEqualTo(CURRENT);
    assertThat(cards.getIfPresent("1")).as("after the loads").isEqualTo(OUTDATED);
  }

  @Test
  void missesEntryOfSameRowOnOtherThread() throws Exception {
    fillEntry(cards, "3", () -> OUTDATED);

    assertThat(
            fillEntry(
                details,
                "3",
                () -> CompletableFuture.supplyAsync(() -> cards.get("3", () -> CURRENT)).join()))
        .isEqualTo(CURRENT);
  }

  @Test
  void cachesNoValueAfterHitThatItCouldNotPrevent() throws Exception {
    fillEntry(cards, "4", () -> OUTDATED);
    fillEntry(details, "5", () -> CURRENT);
    Cache<Price> quotes = client.getCache(PRICE);
    quotes.set("quote", OUTDATED.orElseThrow()).getOrThrow();

    SqlCache.Lookup<Price> miss = details.lookUp("4");
    miss.filler().accept(cards.getIfPresent("4").orElseThrow());
    assertThat(details.get("6", () -> quotes.get("quote").getOrThrow())).isEqualTo(OUTDATED);

    fillEntry(details, "7", () -> CURRENT);
    assertThat(details.getIfPresent("4")).isEmpty();
    assertThat(details.getIfPresent("6")).isEmpty();
  }

  @Test
  void hitsAgainAfterLoaderThrows() throws Exception {
    fillEntry(cards, "8", () -> CURRENT);

    assertThatThrownBy(() -> details.get("8", () -> Optional.of(new Price(Long.parseLong("")))))
        .isInstanceOf(NumberFormatException.class);

    assertThat(cards.getIfPresent("8")).isEqualTo(CURRENT);
  }

  private static Optional<Price> fillEntry(
      SqlCache<Price> cache, String rowKey, SqlCache.Loader<Price, RuntimeException> loader)
      throws Exception {
    waitUntil(() -> cache.get(rowKey, loader).equals(cache.getIfPresent(rowKey)));
    return cache.getIfPresent(rowKey);
  }
}
