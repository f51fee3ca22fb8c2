package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.format.ErasureTest.Address;
import io.phasegate.core.format.ErasureTest.Friend;
import io.phasegate.core.format.ErasureTest.FullAddress;
import io.phasegate.core.format.ErasureTest.NamedFriend;
import io.phasegate.protocol.Envelope;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Erasure within lists and maps, behind a merge function, and across several versions. */
class NestedErasureTest {
  record OldTeam(List<OldMember> members, Map<String, Integer> years) {
    Team toTeam() {
      return new Team(
          members.stream().map(OldMember::toMember).toList(),
          mapValues(years, year -> year * 10_000));
    }
  }

  record Team(List<Member> members, Map<String, Integer> years) {
    OldTeam toOldTeam() {
      return new OldTeam(
          members.stream().map(Member::toOldMember).toList(),
          mapValues(years, date -> date / 10_000));
    }
  }

  record OldMember(
      String id, String name, Integer birthYear, Address address, List<Friend> friends) {
    Member toMember() {
      return new Member(
          id,
          name,
          "",
          birthYear == null ? null : birthYear * 10_000,
          address == null ? null : new FullAddress(address.city(), ""),
          friends.stream().map(friend -> new NamedFriend(friend.id(), "")).toList(),
          "");
    }
  }

  record Member(
      String id,
      String first,
      String last,
      Integer birthDate,
      FullAddress address,
      List<NamedFriend> friends,
      String diet) {
    OldMember toOldMember() {
      return new OldMember(
          id,
          (first + " " + last).strip(),
          birthDate == null ? null : birthDate / 10_000,
          address == null ? null : new Address(address.city()),
          friends.stream().map(friend -> new Friend(friend.id())).toList());
    }

    /** Keeps each part of {@code previous} that old code has not edited. */
    Member mergeMember(Member previous) {
      OldMember edited = toOldMember();
      OldMember earlier = previous.toOldMember();
      Member named = edited.name().equals(earlier.name()) ? previous : this;
      return new Member(
          id,
          named.first,
          named.last,
          Objects.equals(edited.birthYear(), earlier.birthYear()) ? previous.birthDate : birthDate,
          address == null ? null : previous.address,
          previous.friends,
          previous.diet);
    }
  }

  private static final Codec<OldTeam> OLD_CODEC = JsonCodec.of(OldTeam.class);
  private static final Codec<Team> CODEC =
      JsonCodec.of(Team.class).withListKey("members", "id").withListKey("members[].friends", "id");
  private static final Format<OldTeam> OLD_BUILD = Format.define("team", 1, OLD_CODEC);
  private static final Format<OldTeam> MIDDLE_BUILD =
      OLD_BUILD.addVersion(2, OLD_CODEC, team -> team, team -> team);
  private static final Converter<OldTeam, Team> UP =
      Converter.of(OldTeam::toTeam).declareLossless();
  private static final Converter<Team, OldTeam> DOWN = Converter.of(Team::toOldTeam);
  private static final Member MARY =
      new Member(
          "a",
          "Mary",
          "Smith",
          19800517,
          new FullAddress("Oslo", "Kaigata"),
          List.of(new NamedFriend("f", "Bobby")),
          "vegan");
  private static final Member JOHN =
      new Member(
          "b", "John", "Olsen", 19801224, new FullAddress("Oslo", "Torget"), List.of(), "halal");
  private static final Team TEAM = new Team(List.of(MARY, JOHN), Map.of("founded", 19990301));
  private static final List<String> PARTS =
      List.of(
          "Smith",
          "19800517",
          "Kaigata",
          "Bobby",
          "vegan",
          "Olsen",
          "19801224",
          "Torget",
          "halal",
          "19990301");

  static Stream<Named<Format<Team>>> listBuilds() {
    return Stream.of(
        Named.of("built-in merge", OLD_BUILD.addVersion(2, CODEC, UP, DOWN)),
        Named.of(
            "merge function",
            OLD_BUILD.addVersion(2, CODEC, createMerge(Member::mergeMember), DOWN)),
        Named.of("two versions above", MIDDLE_BUILD.addVersion(3, CODEC, UP, DOWN)),
        Named.of(
            "three versions above",
            MIDDLE_BUILD
                .addVersion(3, OLD_CODEC, team -> team, team -> team)
                .addVersion(4, CODEC, UP, DOWN)));
  }

  @ParameterizedTest
  @MethodSource("listBuilds")
  void removesExactlyWhatOldCodeErases(Format<Team> build) {
    OldMember old = MARY.toOldMember();
    checkErasure(build, replaceMary(old));
    checkErasure(
        build, replaceMary(new OldMember("a", "", 1980, old.address(), old.friends())), "Smith");
    checkErasure(
        build,
        replaceMary(new OldMember("a", old.name(), null, old.address(), old.friends())),
        "19800517");
    checkErasure(
        build, replaceMary(new OldMember("a", old.name(), 1980, null, old.friends())), "Kaigata");
    checkErasure(
        build,
        replaceMary(new OldMember("a", old.name(), 1980, old.address(), List.of())),
        "Bobby");
    checkErasure(
        build,
        new OldTeam(List.of(old), Map.of()),
        "Olsen",
        "19801224",
        "Torget",
        "halal",
        "19990301");
  }

  @Test
  void keepsSplitNameBesideAnEditInAListWithoutKeyInTheOldVersion() {
    Format<Team> build = OLD_BUILD.addVersion(2, CODEC, UP, DOWN);
    OldMember old = MARY.toOldMember();
    OldTeam edited =
        replaceMary(new OldMember("a", old.name(), 1981, old.address(), old.friends()));

    assertThat(new Upgrade<>(OLD_BUILD, build).readAfterEdit(TEAM, edited).members())
        .containsExactly(
            JOHN,
            new Member("a", "Mary", "Smith", 19810000, MARY.address(), MARY.friends(), "vegan"));
  }

  @Test
  void keepsWhatAMergeFunctionMovesToAnotherField() {
    BinaryOperator<Member> archive =
        (converted, previous) ->
            converted.first().isEmpty()
                ? new Member(converted.id(), "", "", null, null, List.of(), previous.last())
                : converted.birthDate() == null
                    ? new Member(
                        converted.id(),
                        previous.first(),
                        previous.last(),
                        null,
                        null,
                        List.of(),
                        "born " + previous.birthDate())
                    : converted.mergeMember(previous);
    Format<Team> build = OLD_BUILD.addVersion(2, CODEC, createMerge(archive), DOWN);
    OldMember old = MARY.toOldMember();

    checkErasure(build, replaceMary(new OldMember("a", "", 1980, old.address(), old.friends())));
    checkErasure(
        build, replaceMary(new OldMember("a", old.name(), null, old.address(), old.friends())));
  }

  @Test
  void removesListWithoutKeyThatOldCodeEmpties() {
    Format<Team> build =
        OLD_BUILD.addVersion(2, JsonCodec.of(Team.class), createMerge(Member::mergeMember), DOWN);

    checkErasure(
        build,
        new OldTeam(List.of(), TEAM.toOldTeam().years()),
        PARTS.subList(0, 9).toArray(String[]::new));
  }

  @Test
  void erasesAfterBuildWithoutTheResidualsVersionHasRolledBack() {
    Format<Team> build = MIDDLE_BUILD.addVersion(3, CODEC, UP, DOWN);
    Envelope stored =
        MIDDLE_BUILD.convert(build.encode(TEAM, States.SWITCHED, null), States.EXPANDED);

    stored =
        OLD_BUILD.encode(
            replaceMary(new OldMember("a", "", null, null, List.of())), States.ONLY_V1, stored);

    assertThat(listErasedParts(stored)).containsExactly("Smith", "19800517", "Kaigata", "Bobby");
  }

  @Test
  void keepsFieldsWhoseSourceTheOldestVersionLacks() {
    record Counter(long count) {}
    Format<Counter> oldest = Format.define("team", 1, JsonCodec.of(Counter.class));
    Format<OldTeam> middle =
        oldest.addVersion(
            2, OLD_CODEC, counter -> new OldTeam(List.of(), Map.of()), team -> new Counter(0));
    Format<Team> build = middle.addVersion(3, CODEC, UP, DOWN);

    Envelope stored =
        oldest.encode(new Counter(1), States.ONLY_V1, build.encode(TEAM, States.ONLY_V1, null));

    assertThat(build.decode(stored)).isEqualTo(TEAM);
    assertThat(build.decode(middle.convert(stored, States.SWITCHED))).isEqualTo(TEAM);
  }

  @Test
  void keepsHiddenFieldOfObjectThatAnElementInheritsFromAnother() {
    Function<OldTeam, Team> up =
        team -> {
          Address fallback =
              team.members().stream()
                  .map(OldMember::address)
                  .filter(Objects::nonNull)
                  .findFirst()
                  .orElse(null);
          return new OldTeam(
                  team.members().stream()
                      .map(
                          old ->
                              old.address() == null
                                  ? new OldMember(
                                      old.id(),
                                      old.name(),
                                      old.birthYear(),
                                      fallback,
                                      old.friends())
                                  : old)
                      .toList(),
                  team.years())
              .toTeam();
        };
    Format<Team> build =
        Format.define(
                "team",
                1,
                JsonCodec.of(OldTeam.class)
                    .withListKey("members", "id")
                    .withListKey("members[].friends", "id"))
            .addVersion(2, CODEC, up, Team::toOldTeam);
    OldMember old = MARY.toOldMember();

    checkErasure(build, replaceMary(new OldMember("a", old.name(), 1980, null, old.friends())));
  }

  private static Converter<OldTeam, Team> createMerge(BinaryOperator<Member> memberMerge) {
    return UP.withMerge(
        (converted, previous) -> {
          Map<String, Integer> years = new TreeMap<>(converted.years());
          years.replaceAll(
              (name, date) ->
                  previous.years().get(name) / 10_000 == date / 10_000
                      ? previous.years().get(name)
                      : date);
          return new Team(
              IntStream.range(0, converted.members().size())
                  .mapToObj(
                      index ->
                          memberMerge.apply(
                              converted.members().get(index), previous.members().get(index)))
                  .toList(),
              years);
        });
  }

  private static Map<String, Integer> mapValues(
      Map<String, Integer> map, UnaryOperator<Integer> mapper) {
    Map<String, Integer> result = new TreeMap<>(map);
    result.replaceAll((key, value) -> mapper.apply(value));
    return result;
  }

  /** Also reverses the order of the members. */
  private static OldTeam replaceMary(OldMember edited) {
    return new OldTeam(List.of(JOHN.toOldMember(), edited), TEAM.toOldTeam().years());
  }

  /** Also asserts that {@code build} reads what it would have merged from the whole residual. */
  private static void checkErasure(Format<Team> build, OldTeam edited, String... erasedParts) {
    Envelope written = build.encode(TEAM, States.ONLY_V1, null);
    Envelope stored = OLD_BUILD.encode(edited, States.ONLY_V1, written);
    assertThat(listErasedParts(stored)).containsExactly(erasedParts);
    assertThat(build.decode(stored))
        .isEqualTo(build.decode(written.toBuilder().setPayload(stored.getPayload()).build()));
  }

  private static List<String> listErasedParts(Envelope stored) {
    String content = stored.toByteString().toString(StandardCharsets.ISO_8859_1);
    return PARTS.stream().filter(part -> !content.contains(part)).toList();
  }
}
