package io.phasegate.simulator.random;

import java.util.Map;
import java.util.Optional;

/**
 * The outcome of one seed.
 *
 * @param violation the first violation, which starts with the name of its {@link Property}
 * @param traceHash a hash of the time, sender, method and bytes of every delivered request
 */
record RunResult(
    long seed, Optional<String> violation, long traceHash, Map<String, Long> coverage) {}
