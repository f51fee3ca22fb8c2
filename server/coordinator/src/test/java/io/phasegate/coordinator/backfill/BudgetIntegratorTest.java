package io.phasegate.coordinator.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class BudgetIntegratorTest {
  private static final double GAIN = 0.2;

  private final BudgetIntegrator integrator = new BudgetIntegrator();

  @Test
  void risesWhileEachTypeIsWithinItsTargetOnAverage() {
    double budget = 1;
    for (int window = 0; window < 20; window++) {
      budget *= integrateWindow(window % 2 == 0 ? 1.4 : 0.2, window % 2 == 0 ? 0.2 : 1.4);
    }

    assertThat(budget).isGreaterThan(1.5);
  }

  @Test
  void fallsInTheThirdSlowWindowOfATypeThatHadSlack() {
    for (int window = 0; window < 100; window++) {
      integrateWindow(0, 1);
    }
    integrateWindow(10, 1);
    integrateWindow(10, 1);

    assertThat(integrateWindow(10, 1)).isLessThan(0.85);
  }

  @Test
  void fallsAtOnceForTheLimitingType() {
    integrateWindow(0, 1);

    assertThat(integrateWindow(0, 10)).isEqualTo(BudgetIntegrator.MIN_FACTOR);
  }

  private double integrateWindow(double readRatio, double writeRatio) {
    return integrator.integrateWindow(Map.of("read", readRatio, "write", writeRatio), GAIN);
  }
}
