package io.phasegate.internal.cli.plan;

import com.google.protobuf.InvalidProtocolBufferException;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import io.phasegate.internal.protocol.SourceDependency;
import io.phasegate.internal.protocol.WrittenDefault;
import io.phasegate.internal.spi.BoundKeys;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.Residual;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.StoreKind;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Blocking access to the residuals of one format in all stores. It needs no codec. */
public record StoredResiduals(Stores stores, String format, Supplier<FleetState> stateReader) {
  private static final String WHOLE_VALUE = "<value>";

  /** The records that hold a value of a field, and those in which only its default was written. */
  public record FieldCounts(long recordCount, long defaultCount) {
    FieldCounts addCounts(FieldCounts other) {
      return new FieldCounts(recordCount + other.recordCount, defaultCount + other.defaultCount);
    }
  }

  /**
   * Returns the number of records with each top-level field, by residual version. Cache replicas
   * count separately.
   */
  public Map<Integer, Map<String, FieldCounts>> countFields() {
    return GenerationScans.runInOneGeneration(stateReader, this::countFields);
  }

  private Map<Integer, Map<String, FieldCounts>> countFields(FleetState state) {
    Map<Integer, Map<String, FieldCounts>> counts = new TreeMap<>();
    for (ShardReader reader : listReaders(state)) {
      reader.readRecords(
          state.getEpoch(),
          Long.MAX_VALUE,
          record -> {
            for (Residual residual : record.getEnvelope().getResidualsList()) {
              countResidualFields(residual)
                  .forEach(
                      (field, added) ->
                          counts
                              .computeIfAbsent(residual.getVersion(), version -> new TreeMap<>())
                              .merge(field, added, FieldCounts::addCounts));
            }
          });
    }
    return counts;
  }

  /**
   * Removes {@code fields}, or all fields if it is empty, from the residuals of {@code version},
   * and returns the number of replaced records. It repeats until a scan finds none, because a
   * concurrent write carries a residual over.
   *
   * @param invalidator removes the cache entries of a replaced row
   */
  public long purgeFields(
      int version,
      Set<String> fields,
      DiscardGuard guard,
      BiConsumer<FleetState, List<CacheKey>> invalidator) {
    AtomicLong replacedCount = new AtomicLong();
    Function<FleetState, Boolean> scan =
        state -> {
          AtomicBoolean found = new AtomicBoolean();
          checkPurgeable(state.getFormatsOrThrow(format), version);
          for (ShardReader reader : listReaders(state)) {
            reader.readDiscardedRecords(
                state.getEpoch(),
                record ->
                    !removeFields(record.getEnvelope(), version, fields)
                        .getResidualsList()
                        .equals(record.getEnvelope().getResidualsList()),
                guard,
                record -> {
                  Envelope purged = removeFields(record.getEnvelope(), version, fields);
                  found.set(true);
                  replacedCount.addAndGet(
                      replaceRecord(reader, state, record, purged, invalidator) ? 1 : 0);
                });
          }
          return found.get();
        };
    boolean hasFoundRecord = true;
    while (hasFoundRecord) {
      hasFoundRecord = GenerationScans.runInOneGeneration(stateReader, scan);
    }
    return replacedCount.get();
  }

  private void checkPurgeable(FormatState state, int version) {
    if (state.getLiveVersionsCount() > 1 || version <= state.getWriteVersion()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "format=%s has liveVersions=%s; a purge needs a single live version below version=%d"
              .formatted(format, state.getLiveVersionsList(), version));
    }
  }

  /** Returns false if the record or the epoch has changed since the scan. */
  private boolean replaceRecord(
      ShardReader reader,
      FleetState state,
      ScannedRecord record,
      Envelope replacement,
      BiConsumer<FleetState, List<CacheKey>> invalidator) {
    List<CacheKey> cacheKeys =
        state.getCacheBindingsList().stream()
            .filter(
                binding ->
                    reader.kind() == StoreKind.TABLE && binding.getTableFormat().equals(format))
            .map(
                binding ->
                    CacheKey.newBuilder()
                        .setFormat(binding.getCacheFormat())
                        .setKey(
                            BoundKeys.createCacheKey(
                                state, binding.getKeyPrefix(), reader.readKey(record)))
                        .build())
            .toList();
    try {
      reader
          .store()
          .repairRecord(
              RepairRecordRequest.newBuilder()
                  .setHeader(RequestHeader.newBuilder().setEpoch(state.getEpoch()))
                  .setShard(reader.shard())
                  .setFormat(format)
                  .setLocator(record.getLocator())
                  .setExpectedRevision(record.getRevision())
                  .setReplacement(replacement)
                  .setChangesOnlyResiduals(true)
                  .addAllInvalidations(cacheKeys)
                  .build())
          .join();
    } catch (CompletionException e) {
      ErrorCode code = PhasegateException.from(e).getCode();
      if (code == ErrorCode.CONFLICT || code == ErrorCode.STALE_EPOCH) {
        return false;
      }
      throw e;
    }
    if (!cacheKeys.isEmpty()) {
      invalidator.accept(state, cacheKeys);
    }
    return true;
  }

  private List<ShardReader> listReaders(FleetState state) {

    List<ShardReader> readers = new ArrayList<>();
    stores
        .getAll()
        .forEach(
            (kind, store) -> {
              for (int shard = 0; shard < store.getShardCount(); shard++) {
                readers.add(ShardReader.forAllRecords(kind, store, shard, format, state));
              }
            });
    return readers;
  }

  static Envelope removeFields(Envelope envelope, int version, Set<String> fields) {
    Envelope.Builder purged = envelope.toBuilder().clearResiduals().clearHiddenFieldsDigest();
    for (Residual residual : envelope.getResidualsList()) {
      if (residual.getVersion() != version) {
        purged.addResiduals(residual);
      } else if (!fields.isEmpty()) {
        ResidualData data = parseResidual(residual);
        List<ResidualField> kept =
            data.getFieldsList().stream()
                .filter(field -> !fields.contains(getFieldName(field.getPathList())))
                .toList();
        // A dependency has a copy of its field's text.
        List<SourceDependency> dependencies =
            data.getDependenciesList().stream()
                .filter(dependency -> !fields.contains(getFieldName(dependency.getPathList())))
                .toList();
        List<WrittenDefault> defaults =
            data.getWrittenDefaultsList().stream()
                .filter(written -> !fields.contains(getFieldName(written)))
                .toList();
        if (!kept.isEmpty() || !defaults.isEmpty()) {
          ResidualData.Builder remaining = data.toBuilder().clearFields().clearDependencies();
          remaining.addAllFields(kept).addAllDependencies(dependencies).clearNullableSources();
          remaining.clearWrittenDefaults().addAllWrittenDefaults(defaults);
          data.getNullableSourcesList().stream()
              .filter(source -> !fields.contains(getFieldName(source.getPathList())))
              .forEach(remaining::addNullableSources);
          purged.addResiduals(
              residual.toBuilder()
                  .setHasDependencies(
                      !dependencies.isEmpty() || remaining.getNullableSourcesCount() > 0)
                  .setData(remaining.build().toByteString()));
        }
      }
    }
    return purged.build();
  }

  /** Counts each top-level field that a purge of {@code residual} would remove, once. */
  static Map<String, FieldCounts> countResidualFields(Residual residual) {
    ResidualData data = parseResidual(residual);
    Map<String, FieldCounts> counts = new TreeMap<>();
    data.getWrittenDefaultsList()
        .forEach(written -> counts.put(getFieldName(written), new FieldCounts(0, 1)));
    data.getFieldsList()
        .forEach(field -> counts.put(getFieldName(field.getPathList()), new FieldCounts(1, 0)));
    return counts;
  }

  private static String getFieldName(WrittenDefault written) {
    return written.getPattern().split("[.\\[]", 2)[0];
  }

  private static String getFieldName(List<String> path) {
    return path.isEmpty() ? WHOLE_VALUE : path.get(0);
  }

  private static ResidualData parseResidual(Residual residual) {
    try {
      return ResidualData.parseFrom(residual.getData());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(
          "the residual of version=" + residual.getVersion() + " is malformed", e);
    }
  }
}
