package io.phasegate.simulator.random;

import java.util.Map;
import java.util.TreeMap;

/**
 * The record type of every simulated format. Each conversion loses a field in both directions, and
 * some fields survive one conversion but not two. A writer sets all its fields to the ID of the
 * write, so each field of a stored record names the write that it came from. A default is 0.
 */
interface Payload {
  /** A value of a field that no version without that field can represent. Only messages have it. */
  long NEW_JOB_TYPE = Long.MIN_VALUE + 26;

  private static void checkRepresentable(long lostValue) {
    if (lostValue == NEW_JOB_TYPE) {
      throw new IllegalArgumentException("the older version lacks jobType=" + lostValue);
    }
  }

  long id();

  /** Returns the values by field name, in a fixed order. */
  Map<String, Long> toFields();

  record V1(long id, long onlyV1, long untilV2) implements Payload {
    V2 toV2(int converterVariant) {
      return new V2(id, untilV2, 0, 0, converterVariant);
    }

    @Override
    public Map<String, Long> toFields() {
      return new TreeMap<>(Map.of("id", id, "onlyV1", onlyV1, "untilV2", untilV2));
    }
  }

  /**
   * {@code derivedBy} is the converter variant that derived the value, or 0 if a writer made it.
   */
  record V2(long id, long untilV2, long onlyV2, long sinceV2, int derivedBy) implements Payload {
    /** Loses {@code untilV2} of a value that another variant derived. */
    V1 toV1(int converterVariant) {
      checkRepresentable(sinceV2);
      return new V1(id, 0, derivedBy == 0 || derivedBy == converterVariant ? untilV2 : 0);
    }

    V3 toV3() {
      return new V3(id, sinceV2, 0);
    }

    @Override
    public Map<String, Long> toFields() {
      return new TreeMap<>(
          Map.of("id", id, "untilV2", untilV2, "onlyV2", onlyV2, "sinceV2", sinceV2));
    }
  }

  record V3(long id, long renamedSinceV2, long onlyV3) implements Payload {
    V2 toV2() {
      checkRepresentable(onlyV3);
      return new V2(id, 0, 0, renamedSinceV2, 0);
    }

    @Override
    public Map<String, Long> toFields() {
      return new TreeMap<>(Map.of("id", id, "sinceV2", renamedSinceV2, "onlyV3", onlyV3));
    }
  }
}
