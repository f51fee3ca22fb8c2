package io.phasegate.simulator.random;

import java.util.Map;
import java.util.TreeMap;

/**
 * The record type of every simulated format. Each conversion loses a field in both directions, and
 * some fields survive one conversion but not two. A writer sets all its fields to the ID of the
 * write, so each field of a stored record names the write that it came from. A default is 0.
 */
interface Payload {
  long id();

  /** Returns the values by field name, in a fixed order. */
  Map<String, Long> toFields();

  record V1(long id, long onlyV1, long untilV2) implements Payload {
    V2 toV2() {
      return new V2(id, untilV2, 0, 0);
    }

    @Override
    public Map<String, Long> toFields() {
      return new TreeMap<>(Map.of("id", id, "onlyV1", onlyV1, "untilV2", untilV2));
    }
  }

  record V2(long id, long untilV2, long onlyV2, long sinceV2) implements Payload {
    V1 toV1() {
      return new V1(id, 0, untilV2);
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
      return new V2(id, 0, 0, renamedSinceV2);
    }

    @Override
    public Map<String, Long> toFields() {
      return new TreeMap<>(Map.of("id", id, "sinceV2", renamedSinceV2, "onlyV3", onlyV3));
    }
  }
}
