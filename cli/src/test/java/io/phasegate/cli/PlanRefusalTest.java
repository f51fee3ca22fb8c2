package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.phasegate.cli.Ratings.NumericRating;
import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.cli.plan.DryRun;
import io.phasegate.internal.cli.plan.PlanReport;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A plan finds the converters and records that the backfill would refuse. */
class PlanRefusalTest {
  record LegacyRating(Integer stars, @JsonInclude(JsonInclude.Include.NON_NULL) String note) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record LenientRating(int stars) {}

  @AutoClose private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException, InterruptedException {
    cluster = TestCluster.start(directory);
  }

  @Test
  void namesFieldOfImpureConverter() {
    Ratings.writeOldRows(cluster, "1", "unrated");
    AtomicInteger callCount = new AtomicInteger();

    assertThatThrownBy(
            () -> createReport(Ratings.defineNewFormat(text -> callCount.incrementAndGet())))
        .hasMessageContaining("field=stars");
    PlanReport report =
        createReport(
            Ratings.defineNewFormat(
                text -> "unrated".equals(text) ? callCount.incrementAndGet() : 1));
    assertThat(report.toString()).contains("key-unrated", "field=stars");
  }

  @Test
  void listsRecordsThatDecodingWouldChange() {
    Format<LegacyRating> legacy = Format.define("rating", 1, JsonCodec.of(LegacyRating.class));
    try (Phasegate client = cluster.connectClient("web", legacy)) {
      client.getTable(legacy).put("key-intact", new LegacyRating(1, null)).getOrThrow();
      client.getTable(legacy).put("key-null", new LegacyRating(null, null)).getOrThrow();
      client.getTable(legacy).put("key-undeclared", new LegacyRating(1, "good")).getOrThrow();
    }

    PlanReport report =
        createReport(
            Format.define("rating", 1, JsonCodec.of(LenientRating.class))
                .addVersion(
                    2,
                    JsonCodec.of(NumericRating.class),
                    old -> new NumericRating(old.stars()),
                    rating -> new LenientRating(rating.stars())));

    assertThat(report.checkedRecordCount()).isEqualTo(3);
    assertThat(report.toString())
        .contains("key-null", "key-undeclared")
        .doesNotContain("key-intact");
  }

  private PlanReport createReport(Format<?> format) {
    FleetState state =
        FleetState.newBuilder()
            .putFormats("rating", FormatState.newBuilder().addLiveVersions(1).build())
            .build();
    DryRun dryRun = new DryRun(format, 2, Long.MAX_VALUE, 1, null, TestCluster.TIMEOUT);
    return cluster.callStores(stores -> dryRun.createReport(stores, state));
  }
}
