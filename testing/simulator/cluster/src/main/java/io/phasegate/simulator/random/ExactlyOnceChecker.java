package io.phasegate.simulator.random;

import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.protocol.ErrorCode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** P3: each effect of a message or an update is in its {@link Ledger} exactly once. */
final class ExactlyOnceChecker {
  private final RunContext run;
  private final Map<List<String>, CompletableFuture<WriteResult>> requests = new LinkedHashMap<>();
  private final Set<String> committedEffects = new TreeSet<>();
  private final Map<String, String> keysByStoredEffect = new TreeMap<>();
  private final Map<String, Set<String>> attemptedKeysByEffect = new HashMap<>();
  private final Map<String, Long> stepResultIds = new HashMap<>();

  ExactlyOnceChecker(RunContext run) {
    this.run = run;
  }

  /** Records a request that has all of {@code effects} or none. */
  void recordRequest(List<String> effects, CompletableFuture<WriteResult> result) {
    requests.put(effects, result);
  }

  void recordAttempt(String effect, String key) {
    attemptedKeysByEffect.computeIfAbsent(effect, unused -> new HashSet<>()).add(key);
  }

  void recordCommit(String effect) {
    committedEffects.add(effect);
  }

  void checkStepResult(String effect, long resultId) {
    long firstResultId = stepResultIds.computeIfAbsent(effect, unused -> resultId);
    run.checkProperty(
        Property.P3,
        resultId == firstResultId,
        () ->
            "the step of effect=%s returned resultId=%d and %d"
                .formatted(effect, firstResultId, resultId));
  }

  /** Returns the check of a ledger read that begins now. */
  Consumer<ReadResult<Ledger>> startLedgerRead(String key) {
    List<String> expectedEffects =
        committedEffects.stream()
            .filter(
                effect ->
                    key.equals(keysByStoredEffect.get(effect))
                        || Set.of(key).equals(attemptedKeysByEffect.get(effect)))
            .toList();
    return result -> {
      Set<String> effects = new HashSet<>();
      for (String effect : Ledger.getEffects(result.getOrThrow())) {
        run.checkProperty(
            Property.P3,
            effects.add(effect)
                && key.equals(keysByStoredEffect.computeIfAbsent(effect, unused -> key)),
            () -> "effect=" + effect + " was applied twice");
      }
      for (String effect : expectedEffects) {
        run.checkProperty(
            Property.P2,
            effects.contains(effect),
            () -> "the committed effect=" + effect + " is lost");
      }
      committedEffects.addAll(effects);
    };
  }

  /** Call this after the queues are empty and every ledger has been read. */
  void checkFinalEffects() {
    for (String effect : committedEffects) {
      run.checkProperty(
          Property.P2,
          keysByStoredEffect.containsKey(effect),
          () -> "the committed effect=" + effect + " is in no ledger");
    }
    requests.forEach(
        (effects, future) -> {
          WriteResult result =
              future.getNow(new WriteResult.Unknown(ErrorCode.TIMEOUT, "the caller was killed"));
          List<String> stored = effects.stream().filter(keysByStoredEffect::containsKey).toList();
          boolean isConsistent =
              stored.isEmpty()
                  ? !(result instanceof WriteResult.Acknowledged)
                  : stored.equals(effects) && !(result instanceof WriteResult.Refused);
          run.checkProperty(
              Property.P3,
              isConsistent,
              () ->
                  "a request for effects=%s had result=%s and stored=%s"
                      .formatted(effects, result, stored));
        });
  }
}
