package io.phasegate.internal.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ServiceBuild;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which services hold the contract of a SQL table that they do not declare. */
class SqlServicesTest extends StateFixture {
  private static final ServiceBuild BILLING =
      ServiceBuild.newBuilder().setService("billing").setBuild("1").build();
  private static final int RELEASE_3_ENCODING_VERSION = 2;

  private List<String> listPossibleUsers() {
    return new CoordinatorState(state.toSnapshot())
        .getMembers()
        .getSqlServices()
        .listPossibleUsers("products");
  }

  @Test
  void countsServiceOfEarlierReleaseUntilItReportsNoDataSource() {
    state.applyCommand(
        createRegistration(99, BILLING).setEncodingVersion(RELEASE_3_ENCODING_VERSION).build());
    assertThat(listPossibleUsers()).containsExactly("billing");
    registerSession(BILLING);
    assertThat(listPossibleUsers()).isEmpty();
  }

  @Test
  void countsRecordedServiceThatHasNeverRegistered() {
    applyCommand(
        LogCommand.newBuilder()
            .setKeepsRecordedBuild(true)
            .setAdmin(AdminCommand.newBuilder().setRecordBuild(BILLING)));
    assertThat(listPossibleUsers()).containsExactly("billing");
    deregisterSession(registerSession(BILLING));
    assertThat(listPossibleUsers()).isEmpty();
  }

  @Test
  void countsServiceOfWhichOnlyOneProcessHadDataSource() {
    registerSession(BILLING);
    LogCommand.Builder registration = createRegistration(99, BILLING);
    registration.getRegisterBuilder().setHasDataSource(true);
    applyCommand(registration);
    deregisterSession(99);
    registerSession(BILLING);
    assertThat(listPossibleUsers()).containsExactly("billing");
  }
}
