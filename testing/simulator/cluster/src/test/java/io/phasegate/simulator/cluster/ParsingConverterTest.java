package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ApplyBuild;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.time.ZoneId;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A hotfix corrects the factor of a converter that throws on every generated text. */
class ParsingConverterTest {
  private static Format<AccountFixture.AccountV2> createDurationBuild(long factor) {
    return AccountFixture.OLD_BUILD.addVersion(
        2,
        JsonCodec.of(AccountFixture.AccountV2.class),
        old ->
            new AccountFixture.AccountV2(
                old.balance() * factor, Duration.parse(old.fax()).toString()),
        account -> new AccountFixture.AccountV1(account.balance() / 100, "PT1M"));
  }

  private static Simulation createUnfinalizedSimulation() {
    Simulation simulation = new Simulation(1);
    simulation.setClusterVersions(SimulatedBuilds.PREVIOUS);
    return simulation;
  }

  abstract static class RoundTripChecks extends AccountFixture {
    RoundTripChecks(Simulation simulation) {
      super(simulation, ClusterOptions.DEFAULT);
    }

    @Test
    void refusesHotfixAfterSwitch() {
      startApplication("faulty", createDurationBuild(10));
      cluster.startChange(FORMAT, 2);
      cluster.runUntilPhase(FORMAT, Phase.MIGRATED);

      assertThatThrownBy(() -> startApplication("hotfix", createDurationBuild(100)))
          .hasMessageContainingAll("NOT_ADMITTED", "roll the change back");
      assertThatThrownBy(
              () ->
                  cluster.executeCommand(
                      AdminCommand.newBuilder()
                          .setApply(
                              ApplyBuild.newBuilder()
                                  .setBuild(describeBuild(createDurationBuild(100))))))
          .hasMessageContaining("roll the change back");
      assertThat(startApplication("equal", createDurationBuild(10)).get("key")).isEmpty();
    }
  }

  @Nested
  class AfterFinalization extends RoundTripChecks {
    AfterFinalization() {
      super(new Simulation(1));
    }

    @Test
    @ExpectedToFail(
        value = "nothing shows that the hotfix has other converters",
        withExceptions = AssertionError.class)
    void refusesHotfixOfConverterThatRejectsEveryRoundTrip() {
      LongFunction<Format<AccountV2>> createBuild =
          factor ->
              OLD_BUILD.addVersion(
                  2,
                  JsonCodec.of(AccountV2.class),
                  old -> new AccountV2(old.balance() * factor, ZoneId.of(old.fax()).getId()),
                  account -> new AccountV1(account.balance() / 100, account.email()));
      startApplication("faulty", createBuild.apply(10));
      cluster.startChange(FORMAT, 2);
      cluster.runUntilPhase(FORMAT, Phase.MIGRATED);

      assertThatThrownBy(() -> startApplication("hotfix", createBuild.apply(100)))
          .hasMessageContaining("NOT_ADMITTED");
    }
  }

  @Nested
  class BeforeFinalization extends RoundTripChecks {
    BeforeFinalization() {
      super(createUnfinalizedSimulation());
    }
  }

  /** No round trip has a text that the converter accepts either. */
  @Nested
  class WithoutEvidence extends StagingFixture {
    WithoutEvidence() {
      super(/* addedNodeCount= */ 0);
    }

    @Test
    void stagesAgainWithHotfix() {
      old.stop();
      Application<ItemV2> faulty = new Application<>(createBuild("faulty"), /* isWorker= */ true);
      cluster.startChange(FORMAT, 2);
      cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
      Application<ItemV2> hotfix =
          new Application<>(createBuild("corrected"), /* isWorker= */ true);
      faulty.stop();

      finishChange(hotfix);

      assertThat(new Application<>(NEW_BUILD, false).readRows())
          .isEqualTo(createConvertedRows("corrected"));
    }

    private Format<ItemV2> createBuild(String derivedValue) {
      return createDualBuild(
          item -> {
            if (!item.onlyV1().equals("original")) {
              throw new IllegalArgumentException("onlyV1=" + item.onlyV1());
            }
            return derivedValue;
          });
    }
  }
}
