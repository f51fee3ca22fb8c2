package io.phasegate.internal.client.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.client.cache.SequenceRangeModel.Rule;
import java.util.EnumSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SequenceRangeModelTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesEachSetOnceAndInOrderInEveryState(boolean sharesAnnouncer) {
    SequenceRangeModel model = new SequenceRangeModel(EnumSet.allOf(Rule.class), sharesAnnouncer);

    assertThat(model.findViolation()).isEmpty();
    assertThat(model.getStateCount()).isGreaterThan(100_000);
  }

  @ParameterizedTest
  @EnumSource(Rule.class)
  void findsViolationWithoutRule(Rule omitted) {
    assertThat(
            new SequenceRangeModel(
                    EnumSet.complementOf(EnumSet.of(omitted)), /* sharesAnnouncer= */ true)
                .findViolation())
        .isPresent();
  }
}
