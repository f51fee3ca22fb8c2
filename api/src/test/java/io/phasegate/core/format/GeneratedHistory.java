package io.phasegate.core.format;

import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.util.Random;

/** Takes one record through random writes and conversions, and compares each read with a model. */
interface GeneratedHistory {
  int STEP_COUNT = 24;

  Upgrade<Object, Object> getUpgrade();

  /** Changes fields of the model that {@code version} has, and returns the value to write. */
  Object editModel(int version, Random random);

  /** Asserts that {@code actual} has the model's value in each field of {@code version}. */
  void checkValue(int version, Object actual);

  default void runHistory(Random random) {
    Format<Object> oldBuild = getUpgrade().oldBuild();
    Format<Object> newBuild = getUpgrade().newBuild();
    Envelope stored = oldBuild.encode(editModel(1, random), States.ONLY_V1, null);
    for (int step = 0; step < STEP_COUNT; step++) {
      FormatState state = random.nextBoolean() ? States.EXPANDED : States.SWITCHED;
      stored =
          switch (random.nextInt(3)) {
            case 0 ->
                oldBuild.encode(
                    editModel(1, random), States.ONLY_V1, newBuild.convert(stored, States.ONLY_V1));
            case 1 -> newBuild.encode(editModel(2, random), state, stored);
            default -> newBuild.convert(stored, state);
          };
      checkValue(2, newBuild.decode(stored));
      checkValue(1, oldBuild.decode(newBuild.convert(stored, States.EXPANDED)));
    }
    checkValue(2, newBuild.decode(newBuild.convert(stored, States.CONTRACTED)));
    checkValue(2, newBuild.decode(newBuild.convertForStaging(stored, States.CONTRACTED)));
  }
}
