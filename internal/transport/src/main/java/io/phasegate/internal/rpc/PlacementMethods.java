package io.phasegate.internal.rpc;

import io.phasegate.internal.config.Placement;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.protocol.GetPlacementRequest;
import io.phasegate.internal.protocol.NodeReport;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.SpareAssignment;
import io.phasegate.internal.protocol.SpareOffer;
import io.phasegate.internal.protocol.SyncPlacementRequest;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Role;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The remote methods of {@code placement.proto}. */
public final class PlacementMethods {
  /** Not CONTROL, because every client of a group without a leader sends it. */
  public static final RpcMethod<GetPlacementRequest, PlacementMap> GET =
      new RpcMethod<>(
          70,
          "placement.get",
          GetPlacementRequest.parser(),
          PlacementMap.parser(),
          Priority.FOREGROUND,
          Set.of(Role.values()));

  public static final RpcMethod<SyncPlacementRequest, NodeReport> SYNC =
      new RpcMethod<>(
          71,
          "placement.sync",
          SyncPlacementRequest.parser(),
          NodeReport.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR));

  public static final RpcMethod<SpareOffer, SpareAssignment> OFFER_SPARE =
      new RpcMethod<>(
          72,
          "placement.offerSpare",
          SpareOffer.parser(),
          SpareAssignment.parser(),
          Priority.CONTROL,
          Set.of(Role.CACHE));

  private PlacementMethods() {}

  /** Returns the answers to {@link #GET}, from the placement that the node's process knows. */
  public static Function<GetPlacementRequest, PlacementMap> createResponder(NodeContext context) {
    Supplier<Map<StoreKind, PlacementEntries>> entriesByStore =
        context
            .transport()
            .getPlacement()
            .deriveValue(
                entries ->
                    context.cluster().stores().keySet().stream()
                        .collect(Collectors.toMap(Function.identity(), entries::selectStore)));
    return request -> {
      PlacementEntries entries =
          entriesByStore.get().getOrDefault(request.getStore(), PlacementEntries.EMPTY);
      return request.getKnownRevision() == entries.getRevision()
          ? PlacementMap.getDefaultInstance()
          : entries.toMap().toBuilder()
              .clearNodes()
              .addAllNodes(Placement.of(context.cluster(), entries).listPublishedNodes())
              .build();
    };
  }
}
