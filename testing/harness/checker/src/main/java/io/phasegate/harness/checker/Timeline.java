package io.phasegate.harness.checker;

import io.phasegate.harness.history.Event;
import java.util.Comparator;
import java.util.List;

/** Events in time order. */
record Timeline(List<Event> events) {
  Timeline {
    events = events.stream().sorted(Comparator.comparingLong(Event::timeMicros)).toList();
  }

  <E extends Event> List<E> getEvents(Class<E> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
