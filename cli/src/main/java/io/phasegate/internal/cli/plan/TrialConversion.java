package io.phasegate.internal.cli.plan;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.Residual;
import io.phasegate.protocol.VersionLayout;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Converts records to the target version and back, and totals the results. Thread-safe. */
final class TrialConversion {
  final LongAdder currentBytes = new LongAdder();
  final LongAdder convertedBytes = new LongAdder();
  final LongAdder contractedBytes = new LongAdder();

  final CostSample costSample;

  private final Format<?> format;
  private final FormatState switchedState;
  private final FormatState contractedState;
  private final Map<VersionField, LongAdder> lossCounts = new ConcurrentHashMap<>();

  private record VersionField(int version, String path) {}

  TrialConversion(Format<?> format, int targetVersion) {
    this.format = format;
    switchedState =
        FormatState.newBuilder()
            .setWriteVersion(targetVersion)
            .addAllLiveVersions(format.getVersions())
            .build();
    contractedState =
        switchedState.toBuilder().clearLiveVersions().addLiveVersions(targetVersion).build();
    costSample = new CostSample(stored -> format.convertForStaging(stored, contractedState));
  }

  /** Returns why {@code stored} fails to convert, or adds it to the totals and returns empty. */
  Optional<String> convertRecord(Envelope stored, Consumer<Envelope> convertedRecordConsumer) {
    Envelope converted;
    try {
      converted = format.convert(stored, switchedState);
      format.convert(
          converted, switchedState.toBuilder().setWriteVersion(stored.getVersion()).build());
      for (VersionField field : findLossyFields(converted)) {
        lossCounts.computeIfAbsent(field, unused -> new LongAdder()).increment();
      }
      currentBytes.add(stored.getSerializedSize());
      convertedBytes.add(converted.getSerializedSize());
      contractedBytes.add(format.convert(converted, contractedState).getSerializedSize());
      if (stored.getVersion() < switchedState.getWriteVersion()) {
        costSample.addRecord(stored);
      }
    } catch (IOException | PhasegateException | LinkageError | AssertionError e) {
      return Optional.of(PhasegateException.from(e).getFailure().getMessage());
    }
    convertedRecordConsumer.accept(converted);
    return Optional.empty();
  }

  List<PlanReport.LossyField> listLossyFields() {
    return lossCounts.entrySet().stream()
        .map(
            entry ->
                new PlanReport.LossyField(
                    entry.getKey().version(), entry.getKey().path(), entry.getValue().sum()))
        .sorted(
            Comparator.comparingInt(PlanReport.LossyField::version)
                .thenComparing(PlanReport.LossyField::path))
        .toList();
  }

  private Set<VersionField> findLossyFields(Envelope converted) throws IOException {
    Set<VersionField> fields = new HashSet<>();
    for (Residual residual : converted.getResidualsList()) {
      int index = format.getVersions().indexOf(residual.getVersion());
      if (index >= 0 && residual.getVersion() < converted.getVersion()) {
        VersionLayout layout = format.getCapability().getVersions(index);
        for (ResidualField field : ResidualData.parseFrom(residual.getData()).getFieldsList()) {
          fields.add(
              new VersionField(residual.getVersion(), toLayoutPath(layout, field.getPathList())));
        }
      }
    }
    return fields;
  }

  /** Replaces map and list keys by "[]", which bounds the number of paths and prints no data. */
  private static String toLayoutPath(VersionLayout layout, List<String> segments) {
    String path = "";
    for (String segment : segments) {
      String elementPath = path + "[]";
      String fieldPath = path.isEmpty() ? segment : path + "." + segment;
      if (layout.containsFields(elementPath)) {
        path = elementPath;
      } else if (layout.containsFields(fieldPath)) {
        path = fieldPath;
      } else {
        break;
      }
    }
    return path;
  }
}
