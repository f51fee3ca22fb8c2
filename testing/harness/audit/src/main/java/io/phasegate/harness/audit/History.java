package io.phasegate.harness.audit;

import static java.util.stream.Collectors.groupingBy;

import io.phasegate.harness.audit.Event.Kind;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The events of one run. */
record History(List<Event> events) {
  List<Event> selectEvents(Kind first, Kind... others) {
    Set<Kind> kinds = EnumSet.of(first, others);
    return events.stream().filter(event -> kinds.contains(event.kind())).toList();
  }

  List<Event> selectSuccesses(Kind first, Kind... others) {
    return selectEvents(first, others).stream().filter(Event::isOk).toList();
  }

  List<History> splitByKey() {
    return events.stream().collect(groupingBy(Event::key)).values().stream()
        .map(History::new)
        .toList();
  }

  /** Returns the tokens that handlers must append: those of known messages and their follow-ups. */
  Set<String> getMessageTokens() {
    Set<String> tokens = new HashSet<>();
    for (Event event : selectSuccesses(Kind.ENQUEUE, Kind.DELIVERY)) {
      tokens.add(event.token());
      Tokens.findFollowUp(event.token()).ifPresent(tokens::add);
    }
    return tokens;
  }
}
