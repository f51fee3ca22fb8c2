package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.protocol.ErrorCode;
import org.junit.jupiter.api.Test;

/** A version number or a key must never identify two different things. */
class IdentifierCollisionTest extends AccountFixture {
  record RevisedAccount(long balance, String phone) {}

  @Test
  void reservesVersionNumberOfCanaryThatLeftResiduals() {
    startApplication("old", OLD_BUILD);
    Application<AccountV2> canary = startApplication("canary", DUAL_BUILD);
    canary.put("key", new AccountV2(1, "email")).getOrThrow();
    canary.stop();

    assertThatThrownBy(() -> startApplication("reused", defineRevisedFormat(2)).get("key"))
        .hasMessageContaining("FINGERPRINT_MISMATCH");
    assertThat(startApplication("next", defineRevisedFormat(3)).get("key"))
        .contains(new RevisedAccount(1, ""));
  }

  private static Format<RevisedAccount> defineRevisedFormat(int version) {
    return OLD_BUILD.addVersion(
        version,
        JsonCodec.of(RevisedAccount.class),
        account -> new RevisedAccount(account.balance(), ""),
        account -> new AccountV1(account.balance(), ""));
  }

  @Test
  void refusesKeyWithUnpairedSurrogateInsteadOfWritingAnotherRow() {
    Application<AccountV1> application = startApplication("web", OLD_BUILD);
    String emoji = Character.toString(0x1F600);
    application.put("?", new AccountV1(1, "")).getOrThrow();
    application.put(emoji, new AccountV1(2, "")).getOrThrow();

    WriteResult result = application.put(emoji.substring(0, 1), new AccountV1(3, ""));

    assertThat(application.get("?")).contains(new AccountV1(1, ""));
    assertRefused(result, ErrorCode.INVALID_ARGUMENT);
  }
}
