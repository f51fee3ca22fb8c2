package io.phasegate.internal.coordinator;

import io.phasegate.core.config.Address;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.membership.SessionSecrets;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ContractChange;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.protocol.PromoteChange;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.internal.protocol.ResumeChange;
import io.phasegate.internal.protocol.RollbackChange;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.protocol.StartChange;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.MemberIdentity;
import java.util.Arrays;
import java.util.List;

/** Builds and operator commands for tests. */
public final class TestRequests {
  private TestRequests() {}

  /** Returns a build of {@code service} that has codecs for {@code versions} of {@code format}. */
  public static ServiceBuild createBuild(String service, String format, int... versions) {
    FormatCapability.Builder capability = FormatCapability.newBuilder().setFormat(format);
    for (int version : versions) {
      capability
          .addVersionsBuilder()
          .setVersion(version)
          .setFingerprint(version)
          .putFields("id", "string");
    }
    return ServiceBuild.newBuilder()
        .setService(service)
        .setBuild(Arrays.toString(versions))
        .addCapabilities(capability)
        .build();
  }

  public static RegisterRequest createRegisterRequest(
      long sessionId, ServiceBuild build, Address probeAddress) {
    return RegisterRequest.newBuilder()
        .setKind(MemberKind.APPLICATION)
        .setIdentity(
            MemberIdentity.newBuilder()
                .setSessionId(sessionId)
                .setService(build.getService())
                .setBuild(build.getBuild())
                .setHost(probeAddress.host())
                .setProbePort(probeAddress.port()))
        .addAllCapabilities(build.getCapabilitiesList())
        .build();
  }

  /** Returns the registration of a new session with a secret. */
  static RegisterRequest createRegisterRequest(
      Environment environment, ServiceBuild build, Address probeAddress) {
    RegisterRequest.Builder session =
        SessionSecrets.createRegistration(environment, MemberIdentity.newBuilder());
    return session
        .mergeFrom(createRegisterRequest(session.getIdentity().getSessionId(), build, probeAddress))
        .build();
  }

  /** Starts a change that contracts without a command, unless {@code holds} prevents it. */
  public static AdminCommand.Builder createStart(String format, int targetVersion, Hold... holds) {
    return AdminCommand.newBuilder()
        .setStart(
            StartChange.newBuilder()
                .setFormat(format)
                .setTargetVersion(targetVersion)
                .addAllHolds(List.of(holds))
                .setContractDelayMillis(0));
  }

  public static AdminCommand.Builder createRollback(String format) {
    return AdminCommand.newBuilder().setRollback(RollbackChange.newBuilder().setFormat(format));
  }

  public static AdminCommand.Builder createPromote(String format) {
    return AdminCommand.newBuilder().setPromote(PromoteChange.newBuilder().setFormat(format));
  }

  public static AdminCommand.Builder createContract(String format) {
    return AdminCommand.newBuilder().setContract(ContractChange.newBuilder().setFormat(format));
  }

  public static AdminCommand.Builder createResume(String format) {
    return AdminCommand.newBuilder().setResume(ResumeChange.newBuilder().setFormat(format));
  }

  public static AdminCommand.Builder createHostEviction(String host) {
    return AdminCommand.newBuilder().setEvict(EvictMembers.newBuilder().setHost(host));
  }
}
