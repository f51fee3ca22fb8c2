package io.phasegate.harness.deployment;

import io.phasegate.harness.servers.RedisServer;
import io.phasegate.harness.servers.ReplicatedRedis;
import java.io.IOException;
import java.time.Duration;

/** The ways in which a scenario changes the primary of a cache group. */
public enum Failover {
  /** The command FAILOVER, which must keep the entries. */
  PLANNED,
  /** The replica misses the last writes, and the primary is then killed. */
  CRASH,
  /** The primary gets SIGSTOP, and resumes as a primary after the replica's promotion. */
  PAUSE,
  /** The replica is promoted, and the former primary keeps answering its connections. */
  DEPOSITION,
  /** The primary restarts from a snapshot that lacks its last writes, with no promotion. */
  SNAPSHOT_RESTART;

  /** The writes of this period are missing afterwards. */
  private static final Duration LOSS_DURATION = Duration.ofMillis(500);

  /** Returns once the group has its next primary. */
  void injectFault(ReplicatedRedis group) throws IOException, InterruptedException {
    RedisServer former = group.getPrimary();
    group.waitForSentinels();
    switch (this) {
      case PLANNED -> group.handOver();
      case CRASH -> {
        group.interruptReplication();
        Thread.sleep(LOSS_DURATION.toMillis());
        former.kill();
        group.replaceStoppedPrimary();
        former.restart();
      }
      case PAUSE -> {
        former.sendSignal("STOP");
        group.replaceStoppedPrimary();
      }
      case DEPOSITION -> group.promoteReplica();
      case SNAPSHOT_RESTART -> {
        former.sendCommand("SAVE");
        Thread.sleep(LOSS_DURATION.toMillis());
        former.restart();
      }
    }
  }

  /** Gives the group a replica again, after its next primary has the grant. */
  void endFault(ReplicatedRedis group) throws IOException, InterruptedException {
    if (this == PAUSE) {
      group.getReplica().sendSignal("CONT");
      Thread.sleep(LOSS_DURATION.toMillis());
    }
    group.attachReplica();
  }
}
