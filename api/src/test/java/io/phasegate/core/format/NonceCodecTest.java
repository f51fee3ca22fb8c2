package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Currency;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class NonceCodecTest {
  record OldPayout(long amount) {}

  record Payout(long amount, Currency currency, AtomicLong attemptCount) {}

  record NonceCodec<T>(JsonCodec<T> json) implements Codec<T> {
    private static final int NONCE_LENGTH = 36;

    @Override
    public ByteString encode(T value) throws IOException {
      return ByteString.copyFromUtf8("x" + UUID.randomUUID()).concat(json.encode(value));
    }

    @Override
    public T decode(ByteString payload) throws IOException {
      return json.decode(payload.substring(1 + NONCE_LENGTH));
    }
  }

  @Test
  void keepsHiddenFieldOfAJdkClass() {
    Currency dollar = Currency.getInstance("USD");
    Format<Payout> format =
        Format.define("payout", 1, new NonceCodec<>(JsonCodec.of(OldPayout.class)))
            .addVersion(
                2,
                new NonceCodec<>(JsonCodec.of(Payout.class)),
                Converter.<OldPayout, Payout>of(
                        old -> new Payout(old.amount(), dollar, new AtomicLong()))
                    .withMerge(
                        (converted, previous) ->
                            new Payout(
                                converted.amount(), previous.currency(), previous.attemptCount())),
                Converter.<Payout, OldPayout>of(value -> new OldPayout(value.amount()))
                    .withMerge((converted, previous) -> converted));

    for (Payout written :
        List.of(
            new Payout(5, Currency.getInstance("JPY"), new AtomicLong()),
            new Payout(5, dollar, new AtomicLong(2)))) {
      assertThat(format.decode(format.encode(written, States.ONLY_V1, null)))
          .hasToString(written.toString());
    }
  }
}
