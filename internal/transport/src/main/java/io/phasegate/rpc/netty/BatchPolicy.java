package io.phasegate.rpc.netty;

import io.phasegate.core.config.RelayConfig;
import io.phasegate.internal.rpc.CpuSampler;

/** Decides how long a busy I/O thread collects messages before it wakes up. Thread-safe. */
@FunctionalInterface
interface BatchPolicy {
  BatchPolicy NONE = () -> 0;

  long getIntervalNanos();

  /** Returns the policy of an application or a relay. */
  static BatchPolicy fromConfig(RelayConfig relay) {
    if (relay.nodes().isEmpty() || !relay.batchInterval().isZero()) {
      return relay.batchInterval()::toNanos;
    }
    CpuSampler sampler = new CpuSampler();
    return new AdaptiveBatchPolicy(
        sampler::sampleUtilization, sampler.countProcessors(), System::nanoTime);
  }
}
