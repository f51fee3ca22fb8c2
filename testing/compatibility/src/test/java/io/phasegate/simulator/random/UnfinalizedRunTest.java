package io.phasegate.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.phasegate.compatibility.PhasegateBuild;
import io.phasegate.compatibility.ProtocolSchema;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.coordinator.log.CoordinatorSnapshot;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.store.replicated.protocol.ShardCommand;
import io.phasegate.simulator.DeliveredCall;
import io.phasegate.simulator.Simulation;
import io.phasegate.simulator.cluster.NodeReplay;
import io.phasegate.simulator.cluster.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs this build under random faults before the finalization. A failure means that a change
 * bypasses the gate: see docs/internals/cluster-versions.md.
 */
@Tag("slow")
class UnfinalizedRunTest {
  private static final Duration IMAGE_INTERVAL = Duration.ofSeconds(3);
  private static final List<String> NODE_IDS = List.of("coordinator-1", "table-2", "queue-3");

  private static BiFunction<String, Map<String, byte[]>, Map<String, byte[]>> previousReplay;
  private static Set<Object> previousMethodIds;

  private final Set<String> sentNames = new TreeSet<>();
  private final Set<Object> methodIds = new TreeSet<>();
  private final List<Map.Entry<String, Map<String, byte[]>>> images = new ArrayList<>();

  @BeforeAll
  @SuppressWarnings("unchecked") // NodeReplay states its type arguments.
  static void loadPreviousBuild() throws Exception {
    PhasegateBuild previous = PhasegateBuild.loadPrevious();
    previousReplay =
        (BiFunction<String, Map<String, byte[]>, Map<String, byte[]>>)
            previous
                .classLoader()
                .loadClass(NodeReplay.class.getName())
                .getConstructor()
                .newInstance();
    previousMethodIds = previous.listMethodIds();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5})
  void previousBuildKnowsEveryMessageAndReplaysEveryLogToEqualState(long seed) throws IOException {
    RunResult result =
        RandomRun.runUnfinalizedSeed(
            seed,
            (simulation, cluster) -> {
              simulation.getNetwork().addCallObserver(this::recordCall);
              recordImagesRepeatedly(simulation, cluster);
            });

    assertThat(result.violation()).isEmpty();
    Set<String> gatedNames = ProtocolSchema.readAddedNames("gated");
    assertThat(sentNames)
        .contains("phasegate.coordinator.LogCommand.register", "phasegate.ShardCommand.request")
        .filteredOn(gatedNames::contains)
        .as("gated fields that were sent before the finalization")
        .isEmpty();
    assertThat(methodIds).as("the IDs of the called methods").isSubsetOf(previousMethodIds);
    Set<String> replayedNodeIds = new TreeSet<>();
    for (Map.Entry<String, Map<String, byte[]>> image : images) {
      Map<String, Message> expected =
          parseState(previousReplay.apply(image.getKey(), image.getValue()));
      assertThat(parseState(new NodeReplay().apply(image.getKey(), image.getValue())))
          .as("the replayed state of nodeId=%s", image.getKey())
          .containsExactlyInAnyOrderEntriesOf(expected);
      if (expected.values().stream().mapToInt(Message::getSerializedSize).sum() > 1000) {
        replayedNodeIds.add(image.getKey());
      }
    }
    assertThat(replayedNodeIds).containsExactlyInAnyOrderElementsOf(NODE_IDS);
  }

  private void recordImagesRepeatedly(Simulation simulation, SimulatedCluster cluster) {
    NODE_IDS.forEach(
        nodeId -> images.add(Map.entry(nodeId, cluster.getNode(nodeId).getDisk().exportFiles())));
    simulation.schedule(IMAGE_INTERVAL, () -> recordImagesRepeatedly(simulation, cluster));
  }

  private void recordCall(DeliveredCall call) {
    methodIds.add(call.method().id());
    recordNames(call.request());
    call.response()
        .whenComplete(
            (response, error) ->
                recordNames(
                    error == null ? response : PhasegateException.from(error).getFailure()));
    if (call.request() instanceof PeerMessage message) {
      Parser<? extends Message> parser =
          NodeGroups.isCoordinatorHost(message.getSenderId())
              ? LogCommand.parser()
              : ShardCommand.parser();
      message.getAppendRequest().getEntriesList().stream()
          .flatMap(entry -> entry.getCommandsList().stream())
          .forEach(command -> recordNames(parseMessage(parser, command)));
    }
  }

  private void recordNames(Object value) {
    if (value instanceof List<?> elements) {
      elements.forEach(this::recordNames);
    } else if (value instanceof EnumValueDescriptor constant) {
      sentNames.add(constant.getType().getFullName() + "." + constant.getName());
    } else if (value instanceof Message message) {
      message
          .getAllFields()
          .forEach(
              (field, fieldValue) -> {
                sentNames.add(field.getFullName());
                recordNames(fieldValue);
              });
    }
  }

  /** Parses a coordinator's snapshot, because the order of its maps' entries can differ. */
  private static Map<String, Message> parseState(Map<String, byte[]> state) {
    Map<String, Message> parsed = new TreeMap<>();
    state.forEach(
        (key, value) ->
            parsed.put(
                key,
                key.equals(NodeReplay.SNAPSHOT_KEY)
                    ? parseMessage(CoordinatorSnapshot.parser(), ByteString.copyFrom(value))
                    : BytesValue.of(ByteString.copyFrom(value))));
    return parsed;
  }

  private static Message parseMessage(Parser<? extends Message> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
