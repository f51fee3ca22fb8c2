package io.phasegate.internal.coordinator.state;

import static io.phasegate.internal.coordinator.state.AdminResults.createRefusal;
import static io.phasegate.internal.coordinator.state.AdminResults.createUnchanged;

import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.VersionLayout;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The services that read a store without the library. Each is a build that has only version
 * numbers. It holds a change like an old build, but defines no layout and no converter.
 */
public final class Readers {
  private static final int MAX_READER_COUNT = 1_000;

  private final Map<String, ServiceBuild> readersByService = new TreeMap<>();

  Readers(List<ServiceBuild> readers) {
    readers.forEach(reader -> readersByService.put(reader.getService(), reader));
  }

  public Collection<ServiceBuild> getReaders() {
    return Collections.unmodifiableCollection(readersByService.values());
  }

  /** Returns the readers that cannot read the target version of {@code change}. */
  public List<ServiceBuild> listOldReaders(Change change) {
    return readersByService.values().stream()
        .filter(reader -> Builds.lacksCodec(reader, change.getFormat(), change.getTargetVersion()))
        .toList();
  }

  /** Replaces the service's record. Refuses a reader that cannot read what is stored now. */
  AdminResult.Builder recordReader(
      ServiceBuild request, FleetStepProgress steps, ChangeRegistry changes) {
    String service = request.getService();
    if (!readersByService.containsKey(service)) {
      Limits.checkSize("readerCount", readersByService.size() + 1L, MAX_READER_COUNT);
    }
    ServiceBuild.Builder builder = request.toBuilder();
    for (FormatCapability.Builder capability : builder.getCapabilitiesBuilderList()) {
      String format = capability.getFormat();
      FormatState state = steps.getFormatState(format);
      List<Integer> versions =
          capability.getVersionsList().stream().map(VersionLayout::getVersion).toList();
      if (state.getSqlTable()) {
        checkTableVersion(format, versions, state, changes.isRollingBack(format));
      } else {
        checkPayloadVersions(format, versions, state, changes.isRollingBack(format));
      }
      capability.setSqlTable(state.getSqlTable());
    }
    ServiceBuild reader = builder.build();
    return createUnchanged("service=%s is recorded as a reader".formatted(service))
        .addAllAffectedFormats(
            reader.getCapabilitiesList().stream().map(FormatCapability::getFormat).toList())
        .setChanged(!reader.equals(readersByService.put(service, reader)));
  }

  /** Returns whether {@code service} was a reader. */
  boolean removeReader(String service) {
    return readersByService.remove(service) != null;
  }

  private static void checkTableVersion(
      String table, List<Integer> versions, FormatState state, boolean isRollingBack) {
    List<Integer> usableVersions = listVersions(state, /* includesUnwritten= */ !isRollingBack);
    if (versions.size() != 1 || !usableVersions.containsAll(versions)) {
      throw createRefusal(
          "table=%s has the columns of versions=%s; name the one that the reader's SQL uses, not versions=%s"
              .formatted(table, usableVersions, versions));
    }
  }

  private static void checkPayloadVersions(
      String format, List<Integer> versions, FormatState state, boolean isRollingBack) {
    List<Integer> storedVersions = listVersions(state, /* includesUnwritten= */ isRollingBack);
    if (!versions.containsAll(storedVersions)) {
      throw createRefusal(
          "format=%s can have rows of versions=%s, but the reader has only versions=%s; upgrade the reader, or finish or roll back the change"
              .formatted(format, storedVersions, versions));
    }
  }

  /** Returns the live versions, and those above the write version if {@code includesUnwritten}. */
  private static List<Integer> listVersions(FormatState state, boolean includesUnwritten) {
    return state.getLiveVersionsList().stream()
        .filter(version -> includesUnwritten || version <= state.getWriteVersion())
        .toList();
  }
}
