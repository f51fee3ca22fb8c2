package io.phasegate.harness.checker;

import io.phasegate.harness.checker.HostReport.Admission;
import io.phasegate.harness.checker.HostReport.EpochSummary;
import io.phasegate.harness.history.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/** Checks P7 against the sessions of one host, and summarizes how they adopted each epoch. */
final class SessionCheck {
  private final List<ProcessScan> scans;
  private final List<List<Session>> sessionsByProcess;
  private final FaultLog faults;
  private final long minimumSilenceMicros;
  private final Findings findings;

  SessionCheck(
      List<ProcessScan> scans, FaultLog faults, Duration sessionTimeout, Findings findings) {
    this.scans = scans;
    this.faults = faults;
    this.findings = findings;
    // The timeout counts from the last heartbeat, which can precede the pause.
    minimumSilenceMicros = sessionTimeout.toMillis() * 1000 / 2;
    sessionsByProcess =
        scans.stream()
            .map(scan -> scan.sessions.values().stream().filter(Session::wasAdmitted).toList())
            .filter(sessions -> !sessions.isEmpty())
            .toList();
  }

  List<EpochSummary> checkEpochs(Timeline timeline) {
    Map<Long, Event.StateReceived> states = new TreeMap<>();
    timeline
        .getEvents(Event.StateReceived.class)
        .forEach(state -> states.putIfAbsent(state.epoch(), state));
    return states.values().stream().map(this::checkEpoch).toList();
  }

  long countPeakSessions() {
    Map<Long, Integer> deltas = new TreeMap<>();
    for (Session session : getSessions()) {
      deltas.merge(session.admittedMicros, 1, Integer::sum);
      deltas.merge(session.endMicros, -1, Integer::sum);
    }
    long count = 0;
    long peak = 0;
    for (int delta : deltas.values()) {
      count += delta;
      peak = Math.max(peak, count);
    }
    return peak;
  }

  List<Admission> listAdmissions() {
    Map<Map.Entry<Long, Map<String, List<Integer>>>, Admission> admissions = new LinkedHashMap<>();
    for (Session session : getSessions()) {
      Map<String, List<Integer>> capabilities = session.process.description().capabilities();
      admissions.putIfAbsent(
          Map.entry(session.getFirstEpoch(), capabilities),
          new Admission(session.admittedMicros, capabilities));
    }
    return new ArrayList<>(admissions.values());
  }

  /**
   * Returns the time to admission of the first session of each process that lacks the newest
   * version of an earlier one.
   */
  List<Double> listRevertMillis() {
    List<Double> durations = new ArrayList<>();
    Set<String> processNames = new HashSet<>();
    Map<String, Integer> newestVersions = new HashMap<>();
    for (Session session :
        getSessions().stream()
            .sorted(Comparator.comparingLong(candidate -> candidate.admittedMicros))
            .toList()) {
      boolean isRevert = false;
      for (Map.Entry<String, List<Integer>> capability :
          session.process.description().capabilities().entrySet()) {
        int version = Collections.max(capability.getValue());
        isRevert |= version < newestVersions.merge(capability.getKey(), version, Math::max);
      }
      if (processNames.add(session.process.getName()) && isRevert) {
        durations.add((session.admittedMicros - session.openedMicros) / 1e3);
      }
    }
    return durations;
  }

  private EpochSummary checkEpoch(Event.StateReceived state) {
    long lastAdoptedMicros = 0;
    long lastIncapableExitMicros = 0;
    for (List<Session> sessions : sessionsByProcess) {
      ProcessHistory process = sessions.get(0).process;
      boolean capable = process.isCapable(state.formats());
      List<FaultLog.Fault> impairments = faults.getImpairments(process.getName());
      for (Session session : sessions) {
        Map.Entry<Long, Long> adoption = session.adoptedMicrosByEpoch.ceilingEntry(state.epoch());
        if (!capable && session.getFirstEpoch() <= state.epoch()) {
          lastIncapableExitMicros =
              Math.max(lastIncapableExitMicros, checkIncapableSession(session, state));
        } else if (session.getFirstEpoch() < state.epoch()
            && adoption != null
            && !FaultLog.mayAffect(impairments, state.timeMicros(), adoption.getValue())) {
          lastAdoptedMicros = Math.max(lastAdoptedMicros, adoption.getValue());
        }
      }
    }
    Map<String, Long> convertedCounts = new HashMap<>();
    Map<String, HostReport.StagedBatches> stagedBatches = new HashMap<>();
    for (ProcessScan scan : scans) {
      scan.stagedBatchesByEpoch
          .getOrDefault(state.epoch(), Map.of())
          .forEach(
              (format, batches) ->
                  stagedBatches.merge(format, batches, HostReport.StagedBatches::mergeWith));
      scan.convertedCountsByEpoch
          .getOrDefault(state.epoch(), Map.of())
          .forEach((format, count) -> convertedCounts.merge(format, count, Long::sum));
    }
    return new EpochSummary(
        state.epoch(),
        state.formats(),
        state.timeMicros(),
        lastAdoptedMicros,
        lastIncapableExitMicros,
        convertedCounts,
        stagedBatches);
  }

  /** Returns when {@code session} stopped being live, or 0 after reporting that it still was. */
  private long checkIncapableSession(Session session, Event.StateReceived state) {
    if (!session.adoptedMicrosByEpoch.containsKey(state.epoch())) {
      if (session.endMicros <= state.timeMicros()) {
        return session.endMicros;
      }
      OptionalLong evictionMicros =
          faults.findEvictionMicros(
              session.process.getName(), state.timeMicros(), minimumSilenceMicros);
      if (evictionMicros.isPresent()) {
        // The session cannot register again, so it is not live in later epochs either.
        session.endMicros = evictionMicros.getAsLong();
        return session.endMicros;
      }
    }
    findings.addViolation(
        Promise.P7,
        state.timeMicros(),
        () ->
            "epoch=%d with formats=%s was in use at timeMicros=%d, but %s was live with capabilities=%s"
                .formatted(
                    state.epoch(),
                    state.formats(),
                    state.timeMicros(),
                    session,
                    session.process.description().capabilities()));
    return 0;
  }

  private List<Session> getSessions() {
    return sessionsByProcess.stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparingLong(session -> session.admittedMicros))
        .toList();
  }
}
