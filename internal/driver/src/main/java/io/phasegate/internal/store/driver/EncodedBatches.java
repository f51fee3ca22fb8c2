package io.phasegate.internal.store.driver;

import io.phasegate.internal.rpc.EncodedMessage;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;

/**
 * {@link CacheMethods#RUN_BATCH} with the same bytes on the wire, for clients and replicas that
 * create no object for each command. See journal/cache-encoding.md.
 */
public final class EncodedBatches {
  public static final EncodedMessage.Type REQUEST = new EncodedMessage.Type(EntryBatch.parser());
  public static final EncodedMessage.Type RESPONSE =
      new EncodedMessage.Type(EntryBatchResponse.parser());

  public static final RpcMethod<EncodedMessage, EncodedMessage> RUN_BATCH =
      new RpcMethod<>(
          CacheMethods.RUN_BATCH.id(),
          CacheMethods.RUN_BATCH.name(),
          REQUEST,
          RESPONSE,
          CacheMethods.RUN_BATCH.priority(),
          CacheMethods.RUN_BATCH.allowedRoles());

  private EncodedBatches() {}
}
