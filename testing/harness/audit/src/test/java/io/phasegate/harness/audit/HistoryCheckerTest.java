package io.phasegate.harness.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.harness.audit.Build.Value;
import io.phasegate.harness.audit.Event.Kind;
import io.phasegate.harness.audit.Event.Outcome;
import io.phasegate.harness.audit.Event.Status;
import io.phasegate.harness.audit.Violation.Promise;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test builds a valid history, then adds an event that violates one promise. */
class HistoryCheckerTest {
  private static final String KEY = Tokens.getTargetKey("a");
  private static final Outcome OK = Outcome.fromVersion(1);
  private static final Outcome REFUSED = Outcome.fromStatus(Status.REFUSED, "CONFLICT");

  private final List<Event> events = new ArrayList<>();
  private Build build = Build.DUAL;
  private long nowNanos;

  @Test
  void detectsUndecodableRecord() {
    build = Build.OLD;
    assertViolation(Promise.P1, () -> addEvent(Kind.LOG_READ, KEY, "", Outcome.fromVersion(2)));
  }

  @Test
  void detectsLostOrReorderedAppendAndStaleCacheHit() {
    addEvent(Kind.UPDATE, KEY, "a", OK);
    addEvent(Kind.UPDATE, KEY, "b", OK);
    assertViolation(Promise.P2, () -> addRead(Kind.LOG_READ, "a", "a"));
    assertViolation(Promise.P2, () -> addRead(Kind.LOG_READ, "a b", "b"));
    assertViolation(Promise.P2, () -> addRead(Kind.LOG_READ, "b a", "b a"));
    assertViolation(Promise.P2, () -> addRead(Kind.LOG_READ, "a b c", "a b"));
    assertViolation(Promise.P5, () -> addRead(Kind.CACHED_LOG_READ, "a", "a"));
  }

  @Test
  void detectsLossOfUnknownWriteThatWasRead() {
    addInterval(Kind.UNHEALTHY, "web");
    addEvent(Kind.UPDATE, KEY, "a", Outcome.PENDING);
    addEvent(Kind.UPDATE, KEY, "b", Outcome.PENDING);
    addRead(Kind.LOG_READ, "", "");
    addRead(Kind.LOG_READ, "a", "a");
    assertViolation(Promise.P2, () -> addRead(Kind.LOG_READ, "", ""));
    assertViolation(Promise.P2, () -> addRead(Kind.LOG_READ, "b", "b"));
  }

  @Test
  void detectsPutThatDropsFieldOfOtherVersionAndRestoredRow() {
    addEvent(Kind.PUT, KEY, "a", OK);
    build = Build.OLD;
    addEvent(Kind.PUT, KEY, "b", OK);
    build = Build.DUAL;
    addRead(Kind.REGISTER_READ, "b", "a");
    assertViolation(Promise.P2, () -> addRead(Kind.REGISTER_READ, "b", ""));
    addEvent(Kind.DELETE, KEY, "", OK);
    assertViolation(Promise.P2, () -> addRead(Kind.REGISTER_READ, "b", "a"));
  }

  @Test
  void detectsLostMessageFieldRepeatedEffectAndLostFollowUp() {
    addEvent(Kind.ENQUEUE, KEY, "a", OK);
    assertViolation(Promise.P2, () -> addEvent(Kind.DELIVERY, KEY, "a", createValue("a", "")));
    addEvent(Kind.STEP, KEY, "a", OK);
    addEvent(Kind.STEP, KEY, "a", OK);
    assertViolation(Promise.P3, () -> addRead(Kind.LOG_READ, "a a", ""));

    addEvent(Kind.DRAIN, "", "", OK);
    addRead(Kind.LOG_READ, "a", "");
    assertThat(findViolations()).singleElement().asString().contains("P3", "[a+]");
  }

  @Test
  void detectsStaleWriteAndEffectOfRefusedWrite() {
    addInterval(Kind.SETTLED_VERSION, "");
    addEvent(Kind.PUT, KEY, "a", OK);
    assertViolation(Promise.P4, () -> addEvent(Kind.PUT, KEY, "b", Outcome.fromVersion(2)));
    addEvent(Kind.CONDITIONAL_PUT, KEY, "c", REFUSED);
    assertViolation(Promise.P4, () -> addRead(Kind.LOG_READ, "c", "c"));
  }

  @Test
  void detectsRunningWriteThatTakesEffectTwice() {
    events.add(new Event("web", 0, build, Kind.CACHE_SET, KEY, "a", 0, Long.MAX_VALUE, OK));
    addRead(Kind.CACHE_READ, "a", "a");
    addEvent(Kind.CACHE_SET, KEY, "b", OK);
    assertViolation(Promise.P2, () -> addRead(Kind.CACHE_READ, "a", "a"));
  }

  @Test
  void acceptsOldVersionOnlyInReadsBeforeTheContract() {
    Outcome newVersion = Outcome.fromVersion(2);
    events.add(new Event("operator", 0, build, Kind.SWITCHED_VERSION, "", "", 0, 1000, newVersion));
    addRead(Kind.LOG_READ, "", "");
    assertViolation(Promise.P4, () -> addEvent(Kind.PUT, KEY, "a", OK));
    events.add(
        new Event("operator", 1, build, Kind.SETTLED_VERSION, "", "", nowNanos, 1000, newVersion));
    assertViolation(Promise.P4, () -> addRead(Kind.LOG_READ, "", ""));
  }

  @Test
  void detectsDeleteAndStepOfStaleBuild() {
    addInterval(Kind.SETTLED_VERSION, "");
    for (Kind kind : List.of(Kind.DELETE, Kind.CACHE_DELETE, Kind.STEP)) {
      build = Build.DUAL;
      addEvent(kind, KEY, "", Outcome.fromVersion(0));
      build = Build.NEW;
      assertViolation(Promise.P4, () -> addEvent(kind, KEY, "", Outcome.fromVersion(0)));
    }
  }

  @Test
  void detectsReplacedCacheOnlyEntryAndMissWithoutReplicaLoss() {
    addEvent(Kind.CACHE_SET, KEY, "a", OK);
    addEvent(Kind.CACHE_LOSS, "", "", OK);
    addEvent(Kind.CACHE_SET, KEY, "b", OK);
    assertViolation(Promise.P2, () -> addEvent(Kind.CACHE_READ, KEY, "", Outcome.fromVersion(0)));
    addEvent(Kind.CACHE_LOSS, "", "", OK);
    addEvent(Kind.CACHE_READ, KEY, "", Outcome.fromVersion(0));
    assertViolation(Promise.P5, () -> addRead(Kind.CACHE_READ, "a", "a"));
  }

  @Test
  void detectsPrematureAdvanceAndIncapableProcess() {
    addEvent(Kind.PARTITIONED_ADVANCE, "", "", REFUSED);
    assertViolation(Promise.P6, () -> addEvent(Kind.PARTITIONED_ADVANCE, "", "", OK));
    assertViolation(Promise.P7, () -> addEvent(Kind.UNCONFIRMED_ADVANCE, "", "", OK));
    assertViolation(Promise.P7, () -> addEvent(Kind.INCAPABLE_CONNECT, "", "", OK));
  }

  @Test
  void detectsErrorOfHealthyProcess() {
    addInterval(Kind.UNHEALTHY, "other");
    addEvent(Kind.UNHEALTHY, Event.ALL_PROCESSES, "", OK);
    assertViolation(Promise.P8, () -> addEvent(Kind.PUT, KEY, "a", REFUSED));
    assertViolation(Promise.P8, () -> addEvent(Kind.CONSUMER_FAILURE, "", "", REFUSED));
  }

  @Test
  void reportsOperationsThatNeverSucceeded() {
    addEvent(Kind.PUT, KEY, "a", OK);
    addEvent(Kind.UPDATE, KEY, "b", REFUSED);
    assertThat(HistoryChecker.findCoverageGaps(new History(events)))
        .contains("UPDATE", "read-through hit")
        .doesNotContain("PUT");
  }

  private void assertViolation(Promise expectedPromise, Runnable addViolatingEvent) {
    assertThat(findViolations()).isEmpty();
    addViolatingEvent.run();
    assertThat(findViolations()).extracting(Violation::promise).containsOnly(expectedPromise);
    events.remove(events.size() - 1);
  }

  private List<Violation> findViolations() {
    return HistoryChecker.findViolations(new History(events));
  }

  private static Outcome createValue(String shared, String exclusive) {
    return new Outcome(Status.OK, "", 1, new Value(shared, exclusive));
  }

  private void addRead(Kind kind, String shared, String exclusive) {
    addEvent(kind, KEY, "", createValue(shared, exclusive));
  }

  private void addEvent(Kind kind, String key, String token, Outcome outcome) {
    nowNanos += 10;
    events.add(
        new Event("web", events.size(), build, kind, key, token, nowNanos, nowNanos + 1, outcome));
  }

  private void addInterval(Kind kind, String key) {
    events.add(
        new Event("operator", events.size(), build, kind, key, "", nowNanos, Long.MAX_VALUE, OK));
  }
}
