package io.phasegate.internal.coordinator.barrier;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One cache group with one key, two servers, two table shards and one write of the key.
 *
 * <p>Any client can reach any server at any time, which covers endpoints that move and deposed
 * primaries. There is a client with every epoch that a lease could still cover. Time is one
 * constraint: a lease that began before the coordinator's timer ends before that timer does. A term
 * is a replication ID. A table fence also excludes the commits in flight, while a shard can refuse
 * renewals at any earlier time. Only the replaced value is modelled, as no other can be stale.
 */
final class PrimaryGrantModel extends StateSearch {
  /** What the stored entry is, and what must never be returned. */
  enum Subject {
    /** A row that an acknowledged write has replaced. */
    ROW,
    /** A cache-only value that an acknowledged set or delete has replaced. */
    VALUE,
    /** An old version after a count of zero, or the acknowledgement of a set below the fence. */
    FORMAT
  }

  /** Each value but NONE removes one rule, without which its subject has a counterexample. */
  enum Mutation {
    NONE(Subject.ROW),
    BIND_TO_PROCESS_INSTEAD_OF_TERM(Subject.ROW),
    INVALIDATE_WITHOUT_TERM(Subject.ROW),
    INVALIDATION_SKIPS_UNINSTALLED_GRANT(Subject.ROW),
    REPLAY_WITHOUT_CONFIRMATION(Subject.ROW),
    NO_GRANT_CHECK(Subject.ROW),
    KEEP_ENTRIES_WITHOUT_EVIDENCE(Subject.ROW),
    KEEP_ENTRIES_AFTER_VACANCY(Subject.ROW),
    UNSEAL_AFTER_VACANCY(Subject.ROW),
    READ_WITHOUT_LEASE(Subject.ROW),
    TIMER_AFTER_ONE_SHARD(Subject.ROW),
    INSTALL_BEFORE_TABLE_FENCE(Subject.ROW),
    INSTALL_HANDOVER_BEFORE_KEPT_FENCE(Subject.ROW),
    REUSE_INCARNATION(Subject.ROW),
    SET_WITHOUT_LEASE(Subject.VALUE),
    DELETE_WITHOUT_CONFIRMATION(Subject.VALUE),
    STEP_IGNORES_SEALED_SERVER(Subject.FORMAT),
    SEALED_GROUP_COUNTS_ZERO(Subject.FORMAT);

    final Subject subject;

    Mutation(Subject subject) {
      this.subject = subject;
    }
  }

  private static final byte ACTIVE = 0;
  private static final byte SEALED = 1;
  private static final byte VACANT = 2;

  private static final byte STOPPED = 0;
  private static final byte RUNNING = 1;
  private static final byte EXPIRED = 2;

  private static final byte NOT_STARTED = 0;
  private static final byte STARTED = 1;
  private static final byte ACKNOWLEDGED = 2;

  // Offsets within a server. A replica has term 0. The fields from CONTROL_GRANT on are replicated.
  private static final int TERM = 0;
  private static final int CONTROL_GRANT = 1;
  private static final int CONTROL_INCARNATION = 2;
  private static final int CONTROL_COUNTER = 3;
  private static final int CONTROL_EPOCH = 4;
  private static final int ENTRY_INCARNATION = 5;
  private static final int SERVER_SIZE = 6;

  // Offsets within the grant of one epoch.
  private static final int MODE = 0;
  private static final int GRANTED_SERVER = 1;
  private static final int GRANTED_TERM = 2;
  private static final int GRANT_EPOCH = 3;
  private static final int KEPT_GRANT_EPOCH = 4;
  private static final int GRANT_SIZE = 5;

  private final Mutation mutation;
  private final Subject subject;
  private final int maxEpoch;
  private final int maxFaultCount;

  // Offsets within a state.
  private final int lastEpoch = allocateFields(1);
  private final int fences = allocateFields(2);
  private final int timer = allocateFields(1);
  private final int timerEpoch = allocateFields(1);
  private final int minLeasedEpoch = allocateFields(1);
  private final int tokenIncarnation = allocateFields(1);
  private final int formatEpoch = allocateFields(1);
  private final int completedEpoch = allocateFields(1);
  private final int writeStage = allocateFields(1);
  private final int minWriterEpoch = allocateFields(1);
  private final int lastTerm = allocateFields(1);
  private final int lastIncarnation = allocateFields(1);
  private final int handoverTerms = allocateFields(2);
  private final int faultCount = allocateFields(1);
  private final int servers = allocateFields(2 * SERVER_SIZE);
  private final int grants;

  PrimaryGrantModel(Mutation mutation, Subject subject, int stepCount, int maxFaultCount) {
    this.mutation = mutation;
    this.subject = subject;
    this.maxEpoch = 1 + stepCount;
    this.maxFaultCount = maxFaultCount;
    this.grants = allocateFields(maxEpoch * GRANT_SIZE);
  }

  /** Starts with server 0 as the granted primary. */
  Optional<String> findCounterexample() {
    byte[] initial = createState();
    int server = getServer(0);
    int grant = getGrant(1);
    IntStream.of(
            lastEpoch,
            fences,
            fences + 1,
            minLeasedEpoch,
            lastTerm,
            lastIncarnation,
            grant + GRANTED_TERM,
            grant + GRANT_EPOCH,
            server + TERM,
            server + CONTROL_GRANT,
            server + CONTROL_INCARNATION,
            server + CONTROL_EPOCH)
        .forEach(field -> initial[field] = 1);
    return checkStates(initial);
  }

  private int getServer(int index) {
    return servers + index * SERVER_SIZE;
  }

  private int getGrant(int epoch) {
    return grants + (epoch - 1) * GRANT_SIZE;
  }

  private int getMinFence() {
    return Math.min(state[fences], state[fences + 1]);
  }

  private boolean matchesTerm(int server, int grant) {
    return mutation == Mutation.BIND_TO_PROCESS_INSTEAD_OF_TERM
        ? state[server + TERM] != 0 && server == getServer(state[grant + GRANTED_SERVER])
        : state[server + TERM] == state[grant + GRANTED_TERM];
  }

  /** Returns whether {@code server} runs a read, fill or set of some epoch in the given range. */
  private boolean isAccepted(int server, int firstEpoch, int endEpoch) {
    for (int epoch = Math.max(firstEpoch, state[server + CONTROL_EPOCH]);
        epoch < endEpoch;
        epoch++) {
      int grant = getGrant(epoch);
      if (state[grant + MODE] == ACTIVE
          && matchesTerm(server, grant)
          && state[server + CONTROL_GRANT] != 0
          && (mutation == Mutation.NO_GRANT_CHECK
              || state[server + CONTROL_GRANT] == state[grant + GRANT_EPOCH])) {
        return true;
      }
    }
    return false;
  }

  private boolean isAcceptedFrom(int server, int firstEpoch) {
    return isAccepted(server, firstEpoch, state[lastEpoch] + 1);
  }

  private boolean hasEntry(int server) {
    return state[server + ENTRY_INCARNATION] == state[server + CONTROL_INCARNATION];
  }

  @Override
  @Nullable String findViolation() {
    int firstEpoch = mutation == Mutation.READ_WITHOUT_LEASE ? 1 : state[minLeasedEpoch];
    for (int index = 0; index < 2; index++) {
      int server = getServer(index);
      if (state[writeStage] == ACKNOWLEDGED
          && hasEntry(server)
          && isAcceptedFrom(server, firstEpoch)) {
        return "server=" + index + " returns the replaced entry";
      }
      if (isAccepted(server, firstEpoch, state[completedEpoch])) {
        return "server=" + index + " acknowledges a stale set";
      }
    }
    return null;
  }

  @Override
  void listActions() {
    listTimerActions();
    if (state[lastEpoch] < maxEpoch) {
      listGrantChanges();
    }
    for (int index = 0; index < 2; index++) {
      listInstallations(index);
      listServerActions(index);
    }
    switch (subject) {
      case ROW -> listRowActions();
      case VALUE -> listValueActions();
      case FORMAT -> listFormatActions();
    }
  }

  private void listTimerActions() {
    int epoch = state[lastEpoch];
    for (int shard = 0; shard < 2; shard++) {
      int fence = fences + shard;
      addAction("raise_table_fence", shard, next -> next[fence] = (byte) epoch);
    }
    int minRenewableEpoch = mutation == Mutation.TIMER_AFTER_ONE_SHARD ? state[fences + 1] : epoch;
    if (state[getGrant(epoch) + MODE] == SEALED && state[timer] == STOPPED) {
      addAction(
          "start_timer",
          -1,
          next -> {
            next[timer] = RUNNING;
            next[timerEpoch] = (byte) minRenewableEpoch;
          });
    }
    if (state[timer] == RUNNING) {
      addAction(
          "expire_timer",
          -1,
          next -> {
            next[timer] = EXPIRED;
            next[minLeasedEpoch] = next[timerEpoch];
          });
    }
  }

  /** Appends an epoch with a copy of the latest grant, and returns the offset of that copy. */
  private int appendEpoch(byte[] next) {
    int grant = getGrant(++next[lastEpoch]);
    System.arraycopy(next, grant - GRANT_SIZE, next, grant, GRANT_SIZE);
    return grant;
  }

  private int appendMode(byte[] next, byte mode) {
    int grant = appendEpoch(next);
    next[grant + MODE] = mode;
    next[timer] = next[timerEpoch] = STOPPED;
    return grant;
  }

  private void appendGrant(byte[] next, int serverIndex, boolean keepsEntries) {
    int grant = appendMode(next, ACTIVE);
    next[grant + KEPT_GRANT_EPOCH] = keepsEntries ? next[grant + GRANT_EPOCH] : 0;
    next[grant + GRANTED_SERVER] = (byte) serverIndex;
    next[grant + GRANTED_TERM] = next[getServer(serverIndex) + TERM];
    next[grant + GRANT_EPOCH] = next[lastEpoch];
  }

  private void listGrantChanges() {
    int grant = getGrant(state[lastEpoch]);
    int mode = state[grant + MODE];
    if (mode == ACTIVE) {
      addAction("seal", -1, next -> appendMode(next, SEALED));
    } else if (mode == SEALED || mutation == Mutation.UNSEAL_AFTER_VACANCY) {
      addAction("unseal", -1, next -> appendMode(next, ACTIVE));
    }
    if (state[timer] == EXPIRED) {
      addAction("vacate", -1, next -> appendMode(next, VACANT));
    }
    for (int index = 0; index < 2; index++) {
      int serverIndex = index;
      int term = state[getServer(index) + TERM];
      if (term != 0 && mode == VACANT) {
        addAction("grant", index, next -> appendGrant(next, serverIndex, false));
      }
      boolean hasEvidence =
          mutation == Mutation.KEEP_ENTRIES_WITHOUT_EVIDENCE
              || (state[handoverTerms] == state[grant + GRANTED_TERM]
                  && state[handoverTerms + 1] == term);
      if (term != 0
          && hasEvidence
          && (mode != VACANT || mutation == Mutation.KEEP_ENTRIES_AFTER_VACANCY)) {
        addAction("grant_with_entries", index, next -> appendGrant(next, serverIndex, true));
      }
    }
  }

  /** A deposed leader can install an earlier grant, also over a later one. */
  private void listInstallations(int index) {
    int server = getServer(index);
    for (int epoch = 1; epoch <= state[lastEpoch]; epoch++) {
      int grant = getGrant(epoch);
      if (state[grant + GRANT_EPOCH] == epoch
          && getMinFence() >= getRequiredFence(grant)
          && matchesTerm(server, grant)) {
        if (state[server + CONTROL_GRANT] < epoch) {
          addAction("install_grant", index, next -> installGrant(next, server, grant));
        } else if (state[server + CONTROL_GRANT] > epoch) {
          addFault("install_earlier_grant", index, next -> installGrant(next, server, grant));
        }
      }
    }
  }

  private int getRequiredFence(int grant) {
    if (state[grant + KEPT_GRANT_EPOCH] == 0) {
      return mutation == Mutation.INSTALL_BEFORE_TABLE_FENCE ? 0 : state[grant + GRANT_EPOCH];
    }
    return mutation == Mutation.INSTALL_HANDOVER_BEFORE_KEPT_FENCE
        ? 0
        : state[grant + KEPT_GRANT_EPOCH];
  }

  private void installGrant(byte[] next, int server, int grant) {
    if (next[grant + KEPT_GRANT_EPOCH] == 0
        || next[server + CONTROL_GRANT] != next[grant + KEPT_GRANT_EPOCH]) {
      next[server + CONTROL_INCARNATION] =
          mutation == Mutation.REUSE_INCARNATION
              ? next[grant + GRANT_EPOCH]
              : ++next[lastIncarnation];
      next[server + CONTROL_COUNTER] = 0;
    }
    next[server + CONTROL_GRANT] = next[grant + GRANT_EPOCH];
    next[server + CONTROL_EPOCH] = subject == Subject.FORMAT ? next[lastEpoch] : 1;
  }

  private void listRowActions() {
    if (state[writeStage] == NOT_STARTED) {
      // A replay confirms its epoch on any shard, which need not be the row's.
      int minEpoch = mutation == Mutation.REPLAY_WITHOUT_CONFIRMATION ? 1 : getMinFence();
      addAction("commit_row", -1, next -> startWrite(next, minEpoch));
    }
    for (int epoch = state[minWriterEpoch];
        state[writeStage] == STARTED && epoch <= state[lastEpoch];
        epoch++) {
      listInvalidations(getGrant(epoch));
    }
    for (int index = 0; index < 2; index++) {
      int server = getServer(index);
      byte incarnation = state[server + CONTROL_INCARNATION];
      if (isAcceptedFrom(server, 1) && state[writeStage] == NOT_STARTED) {
        addAction("miss_and_read_row", index, next -> next[tokenIncarnation] = incarnation);
      }
      if (isAcceptedFrom(server, 1)
          && state[tokenIncarnation] == incarnation
          && state[server + CONTROL_COUNTER] == 0) {
        addAction("fill", index, next -> next[server + ENTRY_INCARNATION] = incarnation);
      }
    }
  }

  private void listInvalidations(int grant) {
    if (state[grant + MODE] == VACANT) {
      addAction("acknowledge_without_invalidation", -1, this::acknowledgeWrite);
      return;
    }
    for (int index = 0; index < 2; index++) {
      int server = getServer(index);
      boolean isSkipped =
          mutation == Mutation.INVALIDATION_SKIPS_UNINSTALLED_GRANT
              && state[server + CONTROL_GRANT] != state[grant + GRANT_EPOCH];
      if (matchesTerm(server, grant)
          || (mutation == Mutation.INVALIDATE_WITHOUT_TERM && state[server + TERM] != 0)) {
        addAction(
            "invalidate_and_acknowledge",
            index,
            next -> {
              if (!isSkipped) {
                next[server + ENTRY_INCARNATION] = 0;
                next[server + CONTROL_COUNTER] = (byte) (next[server + CONTROL_GRANT] == 0 ? 0 : 1);
              }
              acknowledgeWrite(next);
            });
      }
    }
  }

  private void listValueActions() {
    if (state[writeStage] == NOT_STARTED) {
      int minEpoch = mutation == Mutation.DELETE_WITHOUT_CONFIRMATION ? 1 : getMinFence();
      addAction("start_write", -1, next -> startWrite(next, minEpoch));
    }
    for (int epoch = state[minWriterEpoch];
        state[writeStage] == STARTED && epoch <= state[lastEpoch];
        epoch++) {
      if (state[getGrant(epoch) + MODE] == VACANT) {
        addAction("delete_in_vacancy", -1, this::acknowledgeWrite);
      }
    }
    for (int index = 0; index < 2; index++) {
      int server = getServer(index);
      if (state[writeStage] == NOT_STARTED && isAcceptedFrom(server, 1)) {
        addAction("set_old_value", index, next -> storeEntry(next, server));
      }
      if (state[writeStage] == STARTED
          && isAcceptedFrom(
              server, mutation == Mutation.SET_WITHOUT_LEASE ? 1 : state[minLeasedEpoch])) {
        addAction(
            "replace_and_acknowledge",
            index,
            next -> {
              next[server + ENTRY_INCARNATION] = 0;
              acknowledgeWrite(next);
            });
      }
    }
  }

  /** The step is a switch, and the acknowledgement is the count of zero that permits a contract. */
  private void listFormatActions() {
    int epoch = state[lastEpoch];
    int grant = getGrant(epoch);
    int mode = state[grant + MODE];
    int switchEpoch = state[formatEpoch];
    if (switchEpoch == 0 && epoch < maxEpoch) {
      addAction(
          "commit_switch",
          -1,
          next -> {
            appendEpoch(next);
            next[formatEpoch] = next[lastEpoch];
          });
    }
    boolean isCacheFenced =
        mode == VACANT || (mode == SEALED && mutation == Mutation.STEP_IGNORES_SEALED_SERVER);
    boolean countsZero =
        mode == VACANT || (mode == SEALED && mutation == Mutation.SEALED_GROUP_COUNTS_ZERO);
    for (int index = 0; index < 2; index++) {
      int server = getServer(index);
      // A write takes effect without a lease. Only its reply is discarded.
      if (isAccepted(server, 1, switchEpoch == 0 ? epoch + 1 : switchEpoch)) {
        addAction("set_old_version", index, next -> storeEntry(next, server));
      }
      boolean hasSwitch = state[server + CONTROL_EPOCH] >= switchEpoch;
      if (switchEpoch != 0 && hasSwitch && isAcceptedFrom(server, 1)) {
        addAction("convert", index, next -> next[server + ENTRY_INCARNATION] = 0);
        countsZero |= !hasEntry(server);
      }
      if (matchesTerm(server, grant)
          && state[server + CONTROL_GRANT] == state[grant + GRANT_EPOCH]) {
        addAction("raise_cache_fence", index, next -> next[server + CONTROL_EPOCH] = (byte) epoch);
        isCacheFenced |= hasSwitch;
      }
    }
    if (isCacheFenced && getMinFence() >= switchEpoch) {
      addAction("complete_switch", -1, next -> next[completedEpoch] = next[formatEpoch]);
    }
    if (switchEpoch != 0 && countsZero) {
      addAction("count_zero", -1, this::acknowledgeWrite);
    }
  }

  private static void storeEntry(byte[] next, int server) {
    next[server + ENTRY_INCARNATION] = next[server + CONTROL_INCARNATION];
  }

  private void startWrite(byte[] next, int minEpoch) {
    next[writeStage] = STARTED;
    next[minWriterEpoch] = (byte) minEpoch;
  }

  private void acknowledgeWrite(byte[] next) {
    next[writeStage] = ACKNOWLEDGED;
    next[minWriterEpoch] = 0;
  }

  private static void copyData(byte[] next, int source, int target) {
    System.arraycopy(
        next, source + CONTROL_GRANT, next, target + CONTROL_GRANT, SERVER_SIZE - CONTROL_GRANT);
  }

  private void addFault(String name, int index, Consumer<byte[]> effect) {
    if (state[faultCount] < maxFaultCount) {
      addAction(name, index, effect.andThen(next -> next[faultCount]++));
    }
  }

  /** A restart from a snapshot is a demotion, a copy of older data and a promotion. */
  private void listServerActions(int index) {
    int server = getServer(index);
    int peer = getServer(1 - index);
    boolean isPeerPrimary = state[peer + TERM] != 0;
    if (state[server + TERM] == 0) {
      addAction("replicate_to", index, next -> copyData(next, peer, server));
      addFault("promote", index, next -> next[server + TERM] = ++next[lastTerm]);
      addFault(
          "hand_over_to",
          index,
          next -> {
            copyData(next, peer, server);
            next[handoverTerms] = next[peer + TERM];
            next[handoverTerms + 1] = next[server + TERM] = ++next[lastTerm];
            next[peer + TERM] = 0;
          });
      return;
    }
    if (isPeerPrimary) {
      addAction("demote", index, next -> next[server + TERM] = 0);
    }
    if (state[server + CONTROL_GRANT] != 0) {
      addFault(
          "evict_control",
          index,
          next -> Arrays.fill(next, server + CONTROL_GRANT, server + ENTRY_INCARNATION, (byte) 0));
    }
  }
}
