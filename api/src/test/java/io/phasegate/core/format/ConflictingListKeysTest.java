package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConflictingListKeysTest {
  record Transfer(String payer, String payee) {}

  record Account(List<Transfer> sent, List<Transfer> received) {}

  private final JsonCodec<Account> codec = JsonCodec.of(Account.class).withListKey("sent", "payee");

  @Test
  void refusesSecondKeyForOneElementType() {
    assertThatThrownBy(() -> codec.withListKey("received", "payer"))
        .hasMessageContaining("listPath=received cannot have keyField=payer")
        .hasMessageContaining("already has keyField=payee");
  }

  @Test
  void acceptsTheSameKeyAgain() {
    assertThat(codec.withListKey("received", "payee").getListKeys())
        .isEqualTo(Map.of("sent", "payee", "received", "payee"));
  }
}
