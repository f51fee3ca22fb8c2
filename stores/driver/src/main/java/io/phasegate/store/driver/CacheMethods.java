package io.phasegate.store.driver;

import com.google.protobuf.UInt64Value;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FillEntryRequest;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.InvalidateEntryRequest;
import io.phasegate.protocol.ReadEntryRequest;
import io.phasegate.protocol.ReadEntryResponse;
import io.phasegate.protocol.WriteEntryRequest;
import io.phasegate.protocol.WriteEntryResponse;
import io.phasegate.rpc.Priority;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.RpcMethod;
import java.util.Set;

/** The RPC methods of a built-in cache replica. */
public final class CacheMethods {
  public static final RpcMethod<ReadEntryRequest, ReadEntryResponse> READ_ENTRY =
      new RpcMethod<>(
          550,
          "cache.readEntry",
          ReadEntryRequest.parser(),
          ReadEntryResponse.parser(),
          Priority.FOREGROUND,
          StoreMethods.DATA_ROLES);
  public static final RpcMethod<FillEntryRequest, Empty> FILL_ENTRY =
      new RpcMethod<>(
          551,
          "cache.fillEntry",
          FillEntryRequest.parser(),
          Empty.parser(),
          Priority.FOREGROUND,
          StoreMethods.DATA_ROLES);
  public static final RpcMethod<WriteEntryRequest, WriteEntryResponse> WRITE_ENTRY =
      new RpcMethod<>(
          552,
          "cache.writeEntry",
          WriteEntryRequest.parser(),
          WriteEntryResponse.parser(),
          Priority.FOREGROUND,
          StoreMethods.DATA_ROLES);
  public static final RpcMethod<InvalidateEntryRequest, Empty> INVALIDATE_ENTRY =
      new RpcMethod<>(
          553,
          "cache.invalidateEntry",
          InvalidateEntryRequest.parser(),
          Empty.parser(),
          Priority.FOREGROUND,
          StoreMethods.ALL_ROLES);

  /** Returns the fence to a restarted peer. */
  public static final RpcMethod<Empty, FleetState> GET_FENCE =
      new RpcMethod<>(
          554,
          "cache.getFence",
          Empty.parser(),
          FleetState.parser(),
          Priority.CONTROL,
          StoreMethods.ALL_ROLES);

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
          Set.of(Role.NODE));

  /** Tells a peer the caller's start number. */
  public static final RpcMethod<UInt64Value, Empty> ANNOUNCE_START =
      new RpcMethod<>(
          557,
          "cache.announceStart",
          UInt64Value.parser(),
          Empty.parser(),
          Priority.CONTROL,
          Set.of(Role.NODE));

  private CacheMethods() {}
}
