package io.phasegate.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.node.http.AdminJson;
import io.phasegate.internal.protocol.PlacementStatus;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
    name = "list",
    description =
        "Lists the nodes of the built-in table and queue, with their shards, and the spare cache nodes.",
    footer = {"%nExample:", "  phasegate node list"})
final class NodeListCommand extends OperatorCommand {
  @Override
  int runCommand(AdminClient admin) {
    List<PlacementStatus> placements = admin.getPlacements().join();
    ArrayNode json = JsonNodeFactory.instance.arrayNode();
    placements.forEach(placement -> json.add(AdminJson.toJson(placement)));
    printResult(json, PlacementText.formatNodes(placements));
    return ExitCode.SUCCESS;
  }
}
