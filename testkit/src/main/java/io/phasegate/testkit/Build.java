package io.phasegate.testkit;

import com.google.protobuf.Message;
import io.phasegate.core.format.Format;
import java.util.Random;
import java.util.function.Function;
import org.instancio.Instancio;

/**
 * A format as one build defines it, and the values that this build writes.
 *
 * @param generator takes all randomness from its argument, so that a seed reproduces a failure
 */
public record Build<T>(Format<T> format, Function<Random, T> generator) {
  /** Returns a build that sets every field of a record or bean to a random value. */
  public static <T> Build<T> of(Format<T> format, Class<T> type) {
    return new Build<>(format, random -> Instancio.of(type).withSeed(random.nextLong()).create());
  }

  /** Returns a build that sets the fields of a Protobuf message to random values. */
  @SuppressWarnings("unchecked") // The builder of a message builds that message's class.
  public static <T extends Message> Build<T> of(Format<T> format, T defaultInstance) {
    return new Build<>(
        format,
        random ->
            (T)
                new MessageGenerator(random)
                    .generateMessage(defaultInstance.newBuilderForType(), 0));
  }
}
