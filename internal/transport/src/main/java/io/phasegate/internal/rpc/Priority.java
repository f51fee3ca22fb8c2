package io.phasegate.internal.rpc;

/** The admission class of a request. Each class has its own limit of requests in progress. */
public enum Priority {
  /** Heartbeats, barriers, fences and replication, which application load must not displace. */
  CONTROL,
  FOREGROUND,
  /** Backfill and bulk loading. */
  BACKGROUND
}
