package io.phasegate.internal.coordinator.barrier;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.coordinator.barrier.PrimaryGrantModel.Mutation;
import io.phasegate.internal.coordinator.barrier.PrimaryGrantModel.Subject;
import org.junit.jupiter.api.TestReporter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The properties phasegate.modelStepCount and phasegate.modelFaultCount widen the search. */
class PrimaryGrantModelTest {
  private static final int STEP_COUNT = Integer.getInteger("phasegate.modelStepCount", 4);
  private static final int FAULT_COUNT = Integer.getInteger("phasegate.modelFaultCount", 2);

  @ParameterizedTest
  @EnumSource(Subject.class)
  void hasNoCounterexampleWithEveryRule(Subject subject, TestReporter reporter) {
    PrimaryGrantModel model =
        new PrimaryGrantModel(Mutation.NONE, subject, STEP_COUNT, FAULT_COUNT);
    assertThat(model.findCounterexample()).isEmpty();
    reporter.publishEntry("stateCount", Integer.toString(model.getStateCount()));
  }

  @ParameterizedTest
  @EnumSource(value = Mutation.class, mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void hasCounterexampleWithoutRule(Mutation mutation) {
    assertThat(
            new PrimaryGrantModel(mutation, mutation.subject, STEP_COUNT, FAULT_COUNT)
                .findCounterexample())
        .isPresent();
  }
}
