package io.phasegate.harness.application;

import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.QueueStore;
import io.phasegate.core.store.Stores;
import io.phasegate.core.store.TableStore;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.WriteIds;
import io.phasegate.internal.store.driver.StoredGroups;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.StoreKind;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decorates a store of any kind to record the number of records that each batch converted. */
record ConversionRecorder(FencedStore store, List<RecordedDataset<?>> datasets)
    implements InvocationHandler {
  private static final Map<StoreKind, Class<?>> INTERFACES =
      Map.of(
          StoreKind.TABLE,
          TableStore.class,
          StoreKind.QUEUE,
          QueueStore.class,
          StoreKind.CACHE,
          CacheStore.class);

  static Stores wrapStores(Stores stores, List<RecordedDataset<?>> datasets) {
    Map<StoreKind, FencedStore> proxies = new EnumMap<>(StoreKind.class);
    stores
        .getAll()
        .forEach(
            (kind, store) -> {
              Object proxy =
                  Proxy.newProxyInstance(
                      FencedStore.class.getClassLoader(),
                      new Class<?>[] {INTERFACES.get(kind)},
                      new ConversionRecorder(store, datasets));
              proxies.put(kind, (FencedStore) proxy);
            });
    return new Stores(proxies);
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    Object result;
    try {
      result = method.invoke(store, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
    if (result instanceof CompletableFuture<?> future
        && method.getParameterCount() > 0
        && arguments[0] instanceof ConvertRequest request) {
      future.thenAccept(response -> recordBatch(request, (ConvertResponse) response));
    }
    return result;
  }

  private void recordBatch(ConvertRequest request, ConvertResponse response) {
    if (response.getIsRefresh()) {
      // A refresh repeats for each write, and follows the time at which staging first caught up.
      return;
    }
    // The removal of a contracted version's residuals keeps a record's version.
    long convertedCount =
        request.hasStagingTarget()
            ? response.getConvertedCount()
            : Math.min(
                response.getConvertedCount(),
                StoredGroups.listRecords(request).stream()
                    .filter(
                        record -> record.getExpectedVersion() != record.getEnvelope().getVersion())
                    .count());
    for (RecordedDataset<?> dataset : datasets) {
      if (dataset.definition.format().getName().equals(request.getFormat())) {
        Operation operation = request.hasStagingTarget() ? Operation.STAGE : Operation.CONVERT;
        HistoryEntry entry = dataset.beginEntry(operation, convertedCount, WriteIds.ABSENT);
        entry.setEpoch(request.getHeader().getEpoch());
        dataset.completeEntry(entry, null);
        return;
      }
    }
  }
}
