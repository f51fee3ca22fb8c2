package io.phasegate.cli;

import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.EvictMembers;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "evict",
    description = {
      "Declares members terminated, so that no step waits for them.",
      "An evicted process that still runs must register again; the stores refuse its stale writes."
    },
    footer = {
      "%nExamples:",
      "  phasegate evict --host 10.0.3.7",
      "  phasegate evict --instance web-7f9c"
    })
final class EvictCommand extends MutatingCommand {
  @ArgGroup(multiplicity = "1")
  private Selector selector;

  @Override
  void setAction(AdminCommand.Builder command) {
    command.setEvict(selector.members);
  }

  static final class Selector {
    final EvictMembers.Builder members = EvictMembers.newBuilder();

    @Option(
        names = "--session",
        paramLabel = "ID",
        converter = Arguments.SessionIdConverter.class,
        description = "A hexadecimal session ID, as 'members' prints it.")
    void setSessionId(long sessionId) {
      members.setSessionId(sessionId);
    }

    @Option(
        names = "--instance",
        paramLabel = "NAME",
        description = "An application's instance name or a node ID.")
    void setInstance(String instance) {
      members.setInstance(instance);
    }

    @Option(names = "--host", paramLabel = "HOST", description = "Every member on this host.")
    void setHost(String host) {
      members.setHost(host);
    }
  }
}
