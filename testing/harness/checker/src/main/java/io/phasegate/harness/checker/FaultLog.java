package io.phasegate.harness.checker;

import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.Event.FaultKind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** The injected faults, and which processes they make unhealthy. */
final class FaultLog {
  /** How long after a fault's end its target may still be reconnecting or registering again. */
  static final long RECOVERY_MICROS = 2_000_000;

  /**
   * One fault. It may be in effect from its start until {@code latestEndMicros}, and is certainly
   * in effect from {@code injectedMicros} until {@code endMicros}. A time that was never logged is
   * the maximum value.
   */
  record Fault(
      Event.FaultStarted start, long injectedMicros, long endMicros, long latestEndMicros) {
    boolean isInEffect(long fromMicros, long toMicros) {
      return injectedMicros < fromMicros && toMicros < endMicros;
    }

    boolean mayAffect(long fromMicros, long toMicros) {
      return start.timeMicros() <= toMicros && fromMicros - RECOVERY_MICROS <= latestEndMicros;
    }
  }

  private final List<Fault> faults;
  private final List<Event.EvictionExpected> expectedEvictions;

  /** Where several hosts logged a fault, it is in effect only while it is on all of them. */
  FaultLog(Timeline timeline) {
    expectedEvictions = timeline.getEvents(Event.EvictionExpected.class);
    Map<Integer, Event.FaultStarted> starts = new LinkedHashMap<>();
    Map<Integer, Long> injections = new HashMap<>();
    Map<Integer, Long> ends = new HashMap<>();
    timeline
        .getEvents(Event.FaultStarted.class)
        .forEach(event -> starts.putIfAbsent(event.faultId(), event));
    timeline
        .getEvents(Event.FaultInjected.class)
        .forEach(event -> injections.put(event.faultId(), event.timeMicros()));
    timeline
        .getEvents(Event.HealStarted.class)
        .forEach(event -> ends.putIfAbsent(event.faultId(), event.timeMicros()));
    Map<Integer, Long> latestEnds = new HashMap<>();
    for (Event.FaultEnded event : timeline.getEvents(Event.FaultEnded.class)) {
      ends.putIfAbsent(event.faultId(), event.timeMicros());
      latestEnds.put(event.faultId(), event.timeMicros());
    }
    faults =
        starts.values().stream()
            .map(
                start ->
                    new Fault(
                        start,
                        injections.getOrDefault(start.faultId(), Long.MAX_VALUE),
                        ends.getOrDefault(start.faultId(), Long.MAX_VALUE),
                        latestEnds.getOrDefault(start.faultId(), Long.MAX_VALUE)))
            .toList();
  }

  int getFaultCount() {
    return faults.size();
  }

  List<Fault> getPartitions() {
    return faults.stream().filter(fault -> fault.start.kind() == FaultKind.PARTITION).toList();
  }

  List<Fault> getFaults(String process, FaultKind... kinds) {
    return faults.stream()
        .filter(
            fault ->
                fault.start.targets().contains(process)
                    && List.of(kinds).contains(fault.start.kind()))
        .toList();
  }

  /** Returns a time by which {@code process} had been killed, or the maximum value. */
  long findKillMicros(String process) {
    return getFaults(process, FaultKind.KILL).stream()
        .mapToLong(Fault::injectedMicros)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the end of the repair delay that preceded {@code repair}. */
  long getRepairStartMicros(Event.NodeRepaired repair) {
    long killMicros =
        getFaults(repair.nodeId(), FaultKind.KILL).stream()
            .mapToLong(fault -> fault.start.timeMicros())
            .filter(micros -> micros < repair.timeMicros())
            .max()
            .orElseThrow();
    return Math.min(repair.timeMicros(), killMicros + repair.repairDelayMicros());
  }

  /** Returns the repairs, beginning with the one that copied the most. */
  List<Report.Repair> listRepairs(Timeline timeline) {
    return timeline.getEvents(Event.NodeRepaired.class).stream()
        .sorted(Comparator.comparingLong(Event.NodeRepaired::copiedBytes).reversed())
        .map(
            repair -> {
              long micros = repair.timeMicros() - getRepairStartMicros(repair);
              return new Report.Repair(
                  repair.nodeId(),
                  micros / 1e3,
                  repair.copiedBytes(),
                  micros == 0 ? null : (double) repair.copiedBytes() / micros);
            })
        .toList();
  }

  /** Returns the faults during which {@code process} is not healthy. */
  List<Fault> getImpairments(String process) {
    return faults.stream()
        .filter(
            fault ->
                fault.start.quorumLost()
                    || (fault.start.targets().contains(process)
                        && fault.start.kind() != FaultKind.CLOCK_JUMP))
        .toList();
  }

  /**
   * Returns the start of a fault because of which {@code process} may be evicted at {@code micros}:
   * an eviction, or a pause of at least {@code minimumPauseMicros}, with no chance to register
   * again.
   */
  OptionalLong findEvictionMicros(String process, long micros, long minimumPauseMicros) {
    if (!mayAffect(getImpairments(process), micros, micros)) {
      return OptionalLong.empty();
    }
    return getFaults(process, FaultKind.PAUSE, FaultKind.EVICTION).stream()
        .filter(
            fault ->
                Math.min(fault.endMicros, micros) - fault.start.timeMicros()
                    >= (fault.start.kind() == FaultKind.PAUSE ? minimumPauseMicros : 0))
        .mapToLong(fault -> fault.start.timeMicros())
        .max();
  }

  static boolean mayAffect(List<Fault> faults, long fromMicros, long toMicros) {
    for (Fault fault : faults) {
      if (fault.mayAffect(fromMicros, toMicros)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a full cache may lack, at {@code readMicros}, what was set at {@code
   * writeMicros}.
   */
  boolean permitsCacheEviction(long writeMicros, long readMicros) {
    return expectedEvictions.stream()
        .anyMatch(
            event ->
                readMicros - Math.max(writeMicros, event.timeMicros()) >= event.retentionMicros());
  }

  /** Returns the faults that can make the cache lose an entry. */
  List<Fault> getCacheFaults() {
    return faults.stream().filter(fault -> fault.start.cacheAffected()).toList();
  }
}
