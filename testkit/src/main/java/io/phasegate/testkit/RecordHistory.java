package io.phasegate.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.phasegate.core.format.Format;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** One record that the builds and the backfill rewrite at random in each stage of a change. */
final class RecordHistory {
  private static final int MAX_WRITES_PER_STAGE = 2;

  private final Build<?> oldBuild;
  private final Build<?> newBuild;
  private final Random random;
  private final List<String> steps = new ArrayList<>();
  private final FormatState original;
  private final FormatState expanded;
  private final FormatState switched;
  private final FormatState contracted;

  /** The stored form of the value that {@code writer} generated. */
  private record StoredRecord(Envelope envelope, Format<?> writer, Object value) {
    StoredRecord withEnvelope(Envelope replacement) {
      return new StoredRecord(replacement, writer, value);
    }
  }

  RecordHistory(Build<?> oldBuild, Build<?> newBuild, Random random) {
    this.oldBuild = oldBuild;
    this.newBuild = newBuild;
    this.random = random;
    int oldVersion = oldBuild.format().getNewestVersion();
    int newVersion = newBuild.format().getNewestVersion();
    original = createState(oldVersion, List.of(oldVersion));
    expanded = createState(oldVersion, List.of(oldVersion, newVersion));
    switched = createState(newVersion, List.of(oldVersion, newVersion));
    contracted = createState(newVersion, List.of(newVersion));
  }

  List<String> getSteps() {
    return steps;
  }

  void runStages() {
    StoredRecord record = writeValue(oldBuild, original, null);
    record = runStage("rollout", original, record);
    record = runStage("expand", expanded, record);
    record = runStage("switch", switched, record);
    record = runStage("rollback", expanded, record);
    record = runStage("rolled back", original, record);
    record = runStage("second expand", expanded, record);
    record = runStage("second switch", switched, record);
    // The contract erases the fields that only the old version has, but changes no other field.
    Object newValue = newBuild.format().decode(record.envelope());
    runStage(
        "contract", contracted, new StoredRecord(record.envelope(), newBuild.format(), newValue));
  }

  private StoredRecord runStage(String name, FormatState state, StoredRecord initial) {
    steps.add("stage: " + name);
    StoredRecord record = initial;
    for (int count = random.nextInt(MAX_WRITES_PER_STAGE + 1); count > 0; count--) {
      Build<?> build = state.equals(original) && random.nextBoolean() ? oldBuild : newBuild;
      record =
          random.nextBoolean()
              ? writeValue(build, state, record.envelope())
              : record.withEnvelope(rewriteValue(build.format(), state, record.envelope()));
      checkRecord(record);
      if (state.equals(original)) {
        checkOldWrites(newBuild.format().convert(record.envelope(), original));
      }
    }
    steps.add("  backfill");
    record = record.withEnvelope(newBuild.format().convert(record.envelope(), state));
    checkRecord(record);
    return record;
  }

  private <T> StoredRecord writeValue(
      Build<T> build, FormatState state, @Nullable Envelope previous) {
    T value = build.generator().apply(random);
    steps.add("  " + build.format() + " writes " + value);
    return new StoredRecord(build.format().encode(value, state, previous), build.format(), value);
  }

  private <T> Envelope rewriteValue(Format<T> format, FormatState state, Envelope stored) {
    steps.add("  " + format + " reads the record and writes it back");
    return format.encode(format.decode(stored), state, stored);
  }

  /** Neither a rewrite nor an edit by the old build may lose a hidden field. */
  private void checkOldWrites(Envelope stored) {
    checkEqual(
        newBuild.format().decode(rewriteValue(oldBuild.format(), original, stored)),
        newBuild.format().decode(stored));
    new EditCheck<>(oldBuild, newBuild.format(), original).checkEdit(stored, random);
  }

  private void checkRecord(StoredRecord record) {
    Object newValue = newBuild.format().decode(record.envelope());
    Object valueAfterRollback =
        oldBuild.format().decode(newBuild.format().convert(record.envelope(), expanded));
    if (record.writer().equals(newBuild.format())) {
      checkEqual(newValue, record.value());
    } else {
      checkEqual(valueAfterRollback, record.value());
      checkOldWriteIsVisible(record.envelope());
    }
  }

  /** A merge that restores a residual must not override what the old build wrote. */
  private void checkOldWriteIsVisible(Envelope stored) {
    Envelope withoutResiduals = stored.toBuilder().clearResiduals().build();
    checkEqual(
        oldBuild.format().decode(copyToOldVersion(newBuild.format(), stored)),
        oldBuild.format().decode(copyToOldVersion(newBuild.format(), withoutResiduals)));
  }

  private <T> Envelope copyToOldVersion(Format<T> format, Envelope stored) {
    return format.encode(format.decode(stored), expanded, null);
  }

  /** Compares fields, because the {@code equals} of an entity may compare only its ID. */
  private static void checkEqual(Object actual, Object expected) {
    if (actual instanceof Message) {
      assertThat(actual).isEqualTo(expected);
    } else {
      assertThat(actual).usingRecursiveComparison().isEqualTo(expected);
    }
  }

  private static FormatState createState(int writeVersion, List<Integer> liveVersions) {
    return FormatState.newBuilder()
        .setWriteVersion(writeVersion)
        .addAllLiveVersions(liveVersions)
        .build();
  }
}
