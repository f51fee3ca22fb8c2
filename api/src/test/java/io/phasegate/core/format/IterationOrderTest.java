package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.spi.BuildCompatibility;
import io.phasegate.protocol.ConverterIdentity;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A converter has one identity, although its sets iterate in another order in each JVM. */
class IterationOrderTest {
  record TagList(List<String> tags) {}

  record AscendingTags(Set<String> tags) {
    AscendingTags {
      tags = Collections.unmodifiableSet(new TreeSet<>(tags));
    }
  }

  record DescendingTags(Set<String> tags) {
    DescendingTags {
      tags = Collections.unmodifiableSet(new TreeSet<>(tags).descendingSet());
    }
  }

  @Test
  void ignoresTheOrderOfASetButNotItsElements() {
    ConverterIdentity ascending =
        getIdentity(AscendingTags.class, AscendingTags::new, value -> List.copyOf(value.tags()));
    ConverterIdentity descending =
        getIdentity(DescendingTags.class, DescendingTags::new, value -> List.copyOf(value.tags()));
    ConverterIdentity stripping =
        getIdentity(
            AscendingTags.class,
            AscendingTags::new,
            value -> value.tags().stream().map(String::strip).toList());

    assertThat(BuildCompatibility.areEquivalent(ascending, descending)).isTrue();
    assertThat(BuildCompatibility.areEquivalent(ascending, stripping)).isFalse();
  }

  private static <N> ConverterIdentity getIdentity(
      Class<N> type, Function<Set<String>, N> constructor, Function<N, List<String>> listTags) {
    return Upgrade.of(
            TagList.class,
            type,
            old -> constructor.apply(new HashSet<>(old.tags())),
            value -> new TagList(listTags.apply(value)))
        .newBuild()
        .getCapability()
        .getVersions(1)
        .getConverter();
  }
}
