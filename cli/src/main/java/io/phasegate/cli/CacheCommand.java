package io.phasegate.cli;

import io.phasegate.internal.protocol.AdminCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "cache",
    description = "Manages cache bindings and the replicas of the built-in cache.",
    subcommands = {CacheCommand.Replace.class, CacheCommand.Unbind.class})
final class CacheCommand {
  private CacheCommand() {}

  @Command(
      name = "replace",
      description = {
        "Moves a cache replica to another address.",
        "Start the replacement first, with the same node ID."
      },
      footer = {"%nExample:", "  phasegate cache replace cache-2 10.0.4.9:7402"})
  static final class Replace extends MutatingCommand {
    @Parameters(
        index = "0",
        paramLabel = "NODE_ID",
        description = "The node's id in the cluster file.")
    private String nodeId;

    @Parameters(
        index = "1",
        paramLabel = "HOST:PORT",
        description = "The address of the replacement.")
    private String address;

    @Override
    void setAction(AdminCommand.Builder command) {
      command.getReplaceCacheReplicaBuilder().setNodeId(nodeId).setAddress(address);
    }
  }

  @Command(
      name = "unbind",
      description = {
        "Removes a cache binding permanently.",
        "A build that still declares it reads the table."
      },
      footer = {"%nExample:", "  phasegate cache unbind listing card:"})
  static final class Unbind extends MutatingCommand {
    @Parameters(
        index = "0",
        paramLabel = "CACHE_FORMAT",
        description = "The format of the entries.")
    private String cacheFormat;

    @Parameters(index = "1", paramLabel = "KEY_PREFIX", description = "The binding's key prefix.")
    private String keyPrefix;

    @Override
    void setAction(AdminCommand.Builder command) {
      command.getRemoveCacheBindingBuilder().setFormat(cacheFormat).setKey(keyPrefix);
    }
  }
}
