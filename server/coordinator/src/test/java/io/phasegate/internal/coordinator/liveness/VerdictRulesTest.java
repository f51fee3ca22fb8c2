package io.phasegate.internal.coordinator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.MemberStatus.Verdict;
import io.phasegate.internal.rpc.ProbeResult;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class VerdictRulesTest {
  private static final long SESSION_ID = 7;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Test
  void probesExcludeNobodyBehindProxies() {
    VerdictRules rules = new VerdictRules(TIMEOUT, /* probeEviction= */ false);
    Evidence crash =
        new Evidence(SESSION_ID, TIMEOUT, true, new ProbeResult.Refused(), null, false, false);
    assertThat(rules.decideVerdict(crash)).isEqualTo(Verdict.UNREACHABLE);
    assertThat(rules.isExcluded(Verdict.PAUSED, 1, 100)).isFalse();
    assertThat(rules.isExcluded(Verdict.GONE, 50, 100)).isTrue();
  }

  @Test
  void answerOnOwnHostOverridesHookAndRefusal() {
    VerdictRules rules = new VerdictRules(TIMEOUT, /* probeEviction= */ true);
    Evidence evidence =
        new Evidence(
            SESSION_ID,
            TIMEOUT,
            true,
            new ProbeResult.Refused(),
            new ProbeResult.Answered(SESSION_ID),
            false,
            true);
    assertThat(rules.decideVerdict(evidence)).isEqualTo(Verdict.PARTITIONED);
  }
}
