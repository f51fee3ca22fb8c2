package io.phasegate.internal.store.driver;

import com.google.protobuf.BoolValue;
import com.google.protobuf.StringValue;
import com.google.protobuf.UInt64Value;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.CopiedEntries;
import io.phasegate.protocol.CopiedKeyPage;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCopyRequest;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RemovalBatch;
import io.phasegate.rpc.Role;
import java.util.Set;

/** The RPC methods of a built-in cache replica. */
public final class CacheMethods {
  // IDs 550 to 553 belonged to the single commands of release 0.1.0.
  public static final RpcMethod<EntryBatch, EntryBatchResponse> RUN_BATCH =
      new RpcMethod<>(
          558,
          "cache.runBatch",
          EntryBatch.parser(),
          EntryBatchResponse.parser(),
          Priority.FOREGROUND,
          Set.of(Role.APPLICATION, Role.OPERATOR, Role.COORDINATOR));

  /** Returns the fence to a restarted peer. */
  public static final RpcMethod<Empty, FleetState> GET_FENCE =
      new RpcMethod<>(
          554,
          "cache.getFence",
          Empty.parser(),
          FleetState.parser(),
          Priority.CONTROL,
          Set.of(Role.CACHE, Role.APPLICATION, Role.OPERATOR, Role.COORDINATOR));

  /** Succeeds if the replica and a majority of its group have a fence of at least the epoch. */
  public static final RpcMethod<UInt64Value, Empty> CHECK_FENCE_RECOVERABLE =
      new RpcMethod<>(
          555,
          "cache.checkFenceRecoverable",
          UInt64Value.parser(),
          Empty.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR));

  /** Returns the highest start number that the replica knows to a restarted peer. */
  public static final RpcMethod<Empty, UInt64Value> GET_START_NUMBER =
      new RpcMethod<>(
          556,
          "cache.getStartNumber",
          Empty.parser(),
          UInt64Value.parser(),
          Priority.CONTROL,
          Set.of(Role.CACHE));

  /** Tells a peer the caller's start number. */
  public static final RpcMethod<UInt64Value, Empty> ANNOUNCE_START =
      new RpcMethod<>(
          557,
          "cache.announceStart",
          UInt64Value.parser(),
          Empty.parser(),
          Priority.CONTROL,
          Set.of(Role.CACHE));

  /** Lists the keys of cache-only entries for a started peer. */
  public static final RpcMethod<EntryCopyRequest, CopiedKeyPage> LIST_KEYS =
      new RpcMethod<>(
          570,
          "cache.listKeys",
          EntryCopyRequest.parser(),
          CopiedKeyPage.parser(),
          Priority.BACKGROUND,
          Set.of(Role.CACHE));

  /** Returns the state of keys to a started peer. */
  public static final RpcMethod<EntryCopyRequest, CopiedEntries> FETCH_ENTRIES =
      new RpcMethod<>(
          571,
          "cache.fetchEntries",
          EntryCopyRequest.parser(),
          CopiedEntries.parser(),
          Priority.BACKGROUND,
          Set.of(Role.CACHE));

  public static final RpcMethod<Empty, StringValue> GET_NODE_ID =
      new RpcMethod<>(
          579,
          "cache.getNodeId",
          Empty.parser(),
          StringValue.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR));

  /** Returns the node's address in its own cluster file. */
  public static final RpcMethod<Empty, StringValue> GET_ADDRESS =
      new RpcMethod<>(
          577,
          "cache.getAddress",
          Empty.parser(),
          StringValue.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR, Role.CACHE));

  /** Returns the address of the node that the replica's cluster file has for the given peer ID. */
  public static final RpcMethod<StringValue, StringValue> GET_PEER_ADDRESS =
      new RpcMethod<>(
          575,
          "cache.getPeerAddress",
          StringValue.parser(),
          StringValue.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR));

  /** Returns whether the peer with the given node ID refuses the replica's connections. */
  public static final RpcMethod<StringValue, BoolValue> PROBE_PEER =
      new RpcMethod<>(
          576,
          "cache.probePeer",
          StringValue.parser(),
          BoolValue.parser(),
          Priority.CONTROL,
          Set.of(Role.CACHE));

  /** Returns whether the replica has copied the cache-only entries of its peers. */
  public static final RpcMethod<Empty, BoolValue> IS_COPY_COMPLETE =
      new RpcMethod<>(
          578,
          "cache.isCopyComplete",
          Empty.parser(),
          BoolValue.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR, Role.CACHE));

  /** Sends the caller's removals to a peer, which returns its start number. */
  public static final RpcMethod<RemovalBatch, UInt64Value> APPLY_REMOVALS =
      new RpcMethod<>(
          572,
          "cache.applyRemovals",
          RemovalBatch.parser(),
          UInt64Value.parser(),
          Priority.BACKGROUND,
          Set.of(Role.CACHE));

  private CacheMethods() {}
}
