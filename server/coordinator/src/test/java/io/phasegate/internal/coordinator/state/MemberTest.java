package io.phasegate.internal.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.MemberIdentity;
import org.junit.jupiter.api.Test;

class MemberTest {
  private static Member createMember(MemberKind kind, String networkId) {
    return new Member(
        MemberIdentity.newBuilder().setHost("172.17.0.2").setNetworkId(networkId).build(),
        kind,
        ServiceBuild.getDefaultInstance());
  }

  @Test
  void equalAddressesInDifferentNetworkNamespacesAreDifferentMachines() {
    Member target = createMember(MemberKind.APPLICATION, "first");

    assertThat(createMember(MemberKind.APPLICATION, "first").sharesNetworkWith(target)).isTrue();
    assertThat(createMember(MemberKind.APPLICATION, "second").sharesNetworkWith(target)).isFalse();
    assertThat(createMember(MemberKind.NODE, "second").sharesNetworkWith(target)).isFalse();
  }

  @Test
  void nodeProbesItsEarlierRunAfterReboot() {
    assertThat(
            createMember(MemberKind.NODE, "second")
                .sharesNetworkWith(createMember(MemberKind.NODE, "first")))
        .isTrue();
  }
}
