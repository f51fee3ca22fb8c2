package io.phasegate.cli;

import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.MemberList;
import io.phasegate.internal.protocol.MemberStatus;
import io.phasegate.protocol.MemberIdentity;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "members",
    description = "Lists the application sessions and nodes, each with its verdict.",
    footer = {
      "%nExamples:",
      "  phasegate members --service web",
      "  phasegate members --unhealthy"
    })
final class MembersCommand extends OperatorCommand {
  @Option(
      names = "--service",
      paramLabel = "SERVICE",
      description = "List only the members of this service.")
  private @Nullable String service;

  @Option(names = "--unhealthy", description = "List only the members whose verdict is not LIVE.")
  private boolean unhealthyOnly;

  @Override
  int runCommand(AdminClient admin) throws IOException {
    List<MemberStatus> members =
        admin.listMembers().join().getMembersList().stream()
            .filter(member -> service == null || service.equals(member.getIdentity().getService()))
            .filter(member -> !unhealthyOnly || member.getVerdict() != MemberStatus.Verdict.LIVE)
            .sorted(
                Comparator.comparing(
                    MemberStatus::getIdentity,
                    Comparator.comparing(MemberIdentity::getService)
                        .thenComparing(MemberIdentity::getInstance)))
            .toList();
    TextTable table =
        new TextTable(
            "SESSION", "SERVICE", "BUILD", "INSTANCE", "HOST", "VERDICT", "EPOCH", "LAST HEARD");
    for (MemberStatus member : members) {
      MemberIdentity identity = member.getIdentity();
      table.addRow(
          Long.toHexString(identity.getSessionId()),
          identity.getService(),
          identity.getBuild(),
          identity.getInstance(),
          identity.getHost(),
          member.getVerdict(),
          member.getAdoptedEpoch(),
          StatusText.formatSeconds(member.getSilenceMillis() / 1000) + " ago");
    }
    printResult(MemberList.newBuilder().addAllMembers(members), table.formatLines());
    return ExitCode.SUCCESS;
  }
}
