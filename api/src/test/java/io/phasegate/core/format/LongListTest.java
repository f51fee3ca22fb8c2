package io.phasegate.core.format;

import static io.phasegate.core.format.Upgrade.mapElements;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.Envelope;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The merge gives an element of a long list the result that it has in a short one. */
class LongListTest {
  record OldPrice(int id, long dollars, Long saleDollars) {}

  record Price(int id, long cents, long discount) {}

  record OldPrices(List<OldPrice> lines) {}

  record Prices(List<Price> lines) {}

  private static final Upgrade<OldPrices, Prices> PRICES =
      Upgrade.of(
          JsonCodec.of(OldPrices.class).withListKey("lines", "id"),
          JsonCodec.of(Prices.class).withListKey("lines", "id"),
          old -> new Prices(mapElements(old.lines(), LongListTest::convertUp)),
          prices -> new OldPrices(mapElements(prices.lines(), LongListTest::convertDown)));

  @ParameterizedTest
  @ValueSource(ints = {16, 17, 100})
  void writeOverridesOldFieldOnlyInTheElementsThatItWouldChange(int size) {
    Envelope previous =
        PRICES.writeThenEdit(
            new Prices(createList(size, id -> new Price(id, 19, id % 3 == 0 ? 19 : 0))),
            new OldPrices(
                createList(
                    size,
                    id -> id % 3 == 0 ? new OldPrice(id, 599, null) : new OldPrice(id, 5, 5L))));
    Prices written =
        new Prices(
            createList(size, id -> id % 3 == 0 ? new Price(id, 1999, 19) : new Price(id, 500, 0)));

    Envelope stored = PRICES.newBuild().encode(written, States.ONLY_V1, previous);

    assertThat(PRICES.newBuild().decode(stored)).isEqualTo(written);
    assertThat(mapElements(PRICES.oldBuild().decode(stored).lines(), OldPrice::saleDollars))
        .isEqualTo(createList(size, id -> id % 3 == 0 ? 19L : 5L));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 17, 200})
  void editOfOneElementKeepsOldFieldThatContradictsThePayloadInTheOthers(int size) {
    Upgrade<Prices, OldPrices> upgrade =
        Upgrade.of(
            JsonCodec.of(Prices.class).withListKey("lines", "id"),
            JsonCodec.of(OldPrices.class).withListKey("lines", "id"),
            prices -> new OldPrices(mapElements(prices.lines(), LongListTest::convertDown)),
            old -> new Prices(mapElements(old.lines(), LongListTest::convertUp)));
    Prices written = new Prices(createList(size, id -> new Price(id, 19, 5)));
    Envelope stored = upgrade.oldBuild().encode(written, States.ONLY_V1, null);
    OldPrices withoutSale = new OldPrices(createList(size, id -> new OldPrice(id, 19, null)));
    stored = upgrade.newBuild().encode(withoutSale, States.ONLY_V1, stored);
    stored = upgrade.oldBuild().encode(written, States.ONLY_V1, stored);
    List<OldPrice> read = upgrade.newBuild().decode(stored).lines();
    OldPrices edited =
        new OldPrices(createList(size, id -> id == 0 ? new OldPrice(0, 30, 20L) : read.get(id)));

    stored = upgrade.newBuild().encode(edited, States.ONLY_V1, stored);

    assertThat(upgrade.newBuild().decode(stored)).isEqualTo(edited);
    assertThat(upgrade.oldBuild().decode(stored).lines())
        .isEqualTo(
            createList(size, id -> id == 0 ? new Price(0, 3000, 1000) : new Price(id, 19, 5)));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 200})
  void keepsFieldThatOnlyTheStoredElementPermits(int size) {
    Prices read =
        PRICES.readAfterEdit(
            new Prices(createList(size, id -> new Price(id, 100, 19))),
            new OldPrices(
                createList(
                    size,
                    id -> id % 2 == 0 ? new OldPrice(id, 0, 0L) : new OldPrice(id, 5, null))));

    assertThat(read.lines())
        .isEqualTo(
            createList(size, id -> id % 2 == 0 ? new Price(id, 0, 19) : new Price(id, 500, 0)));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 60})
  void keepsOneDemotionAmongFlagsThatOtherEditsReveal(int size) {
    checkOneDemotionAmongRevealedFlags(size);
  }

  @Test
  void keepsOneDemotionAmongHundredsOfRevealedFlags() {
    checkOneDemotionAmongRevealedFlags(600);
  }

  private static void checkOneDemotionAmongRevealedFlags(int size) {
    enum Role {
      USER,
      EDITOR,
      ADMIN
    }
    record OldMember(int id, Role role, boolean locked, boolean guest) {}
    record Member(int id, boolean admin, boolean editor, boolean locked, boolean guest) {}
    record OldTeam(List<OldMember> members) {}
    record Team(List<Member> members) {}
    // A guest is never shown as an administrator, so no demotion explains a guest's flag.
    Function<Member, Role> getRole =
        member ->
            member.admin() && !member.guest()
                ? Role.ADMIN
                : member.editor() && !member.locked() ? Role.EDITOR : Role.USER;
    Function<OldMember, Member> up =
        old ->
            new Member(
                old.id(),
                old.role() == Role.ADMIN,
                old.role() == Role.EDITOR,
                old.locked(),
                old.guest());
    Function<Member, OldMember> down =
        member ->
            new OldMember(member.id(), getRole.apply(member), member.locked(), member.guest());
    Upgrade<OldTeam, Team> upgrade =
        Upgrade.of(
            JsonCodec.of(OldTeam.class).withListKey("members", "id"),
            JsonCodec.of(Team.class).withListKey("members", "id"),
            old -> new Team(mapElements(old.members(), up)),
            team -> new OldTeam(mapElements(team.members(), down)));
    int last = size - 1;

    Team read =
        upgrade.readAfterEdit(
            new Team(
                createList(size, id -> new Member(id, id == last, true, id != last, id != last))),
            new OldTeam(createList(size, id -> new OldMember(id, Role.USER, false, id != last))));

    assertThat(read.members())
        .isEqualTo(createList(size, id -> new Member(id, false, id != last, false, id != last)));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 20})
  void keepsFieldsThatAreValidOnlyTogetherBesideInvalidOnes(int size) {
    record OldStop(int id, int capacity) {}
    record Stop(int id, int capacity, Integer latitude, int reserved, Integer longitude) {
      Stop {
        if ((latitude == null) != (longitude == null) || (reserved > 0 && reserved > capacity)) {
          throw new IllegalArgumentException("invalid stop");
        }
      }
    }
    record OldRoute(List<OldStop> stops) {}
    record Route(List<Stop> stops) {}
    Upgrade<OldRoute, Route> upgrade =
        Upgrade.of(
            JsonCodec.of(OldRoute.class),
            JsonCodec.of(Route.class).withListKey("stops", "id"),
            old ->
                new Route(
                    mapElements(
                        old.stops(), stop -> new Stop(stop.id(), stop.capacity(), null, 0, null))),
            route ->
                new OldRoute(
                    mapElements(route.stops(), stop -> new OldStop(stop.id(), stop.capacity()))));

    Route read =
        upgrade.readAfterEdit(
            new Route(createList(size, id -> new Stop(id, 9, 59, 8, 10))),
            new OldRoute(createList(size, id -> new OldStop(id, 5))));

    assertThat(read.stops()).isEqualTo(createList(size, id -> new Stop(id, 5, 59, 0, 10)));
  }

  @Test
  void keepsManyFieldsOfOneObjectThatAreValidOnlyTogether() {
    record OldGrid(int capacity) {}
    record Grid(
        int capacity, int a, int b, int c, int d, int reserved, int e, int f, int g, int h) {
      Grid {
        if (IntStream.of(a, b, c, d, e, f, g, h).map(Integer::signum).distinct().count() > 1
            || (reserved > 0 && reserved > capacity)) {
          throw new IllegalArgumentException("invalid grid");
        }
      }
    }
    Upgrade<OldGrid, Grid> upgrade =
        Upgrade.of(
            OldGrid.class,
            Grid.class,
            old -> new Grid(old.capacity(), 0, 0, 0, 0, 0, 0, 0, 0, 0),
            grid -> new OldGrid(grid.capacity()));

    assertThat(upgrade.readAfterEdit(new Grid(9, 1, 2, 3, 4, 8, 5, 6, 7, 8), new OldGrid(5)))
        .isEqualTo(new Grid(5, 1, 2, 3, 4, 0, 5, 6, 7, 8));
  }

  @Test
  void dropsFlagsThatEachElementUnmasksInLessThanQuadraticTime() {
    record OldMember(int id, String role) {}
    record Member(int id, boolean admin, boolean editor) {}
    record OldTeam(List<OldMember> members) {}
    record Team(List<Member> members) {}
    int size = 500;
    AtomicLong convertedCount = new AtomicLong();
    Function<OldMember, Member> up =
        old -> new Member(old.id(), "admin".equals(old.role()), "editor".equals(old.role()));
    Function<Member, OldMember> down =
        member -> {
          convertedCount.incrementAndGet();
          return new OldMember(
              member.id(), member.admin() ? "admin" : member.editor() ? "editor" : "user");
        };
    Upgrade<OldTeam, Team> upgrade =
        Upgrade.of(
            JsonCodec.of(OldTeam.class).withListKey("members", "id"),
            JsonCodec.of(Team.class).withListKey("members", "id"),
            old -> new Team(mapElements(old.members(), up)),
            team -> new OldTeam(mapElements(team.members(), down)));
    Envelope stored =
        upgrade.writeThenEdit(
            new Team(createList(size, id -> new Member(id, true, true))),
            new OldTeam(createList(size, id -> new OldMember(id, "user"))));
    convertedCount.set(0);

    assertThat(upgrade.newBuild().decode(stored).members()).noneMatch(Member::editor);
    assertThat(convertedCount).hasValueLessThan(size * size / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 600})
  void keepsReferencesBesideManyThatAnEditMadeInvalid(int size) {
    checkReferencesAfterEdit(size, id -> id % 10 == 0);
  }

  @Test
  void readsLongListWhoseReferencesAreAllInvalid() {
    checkReferencesAfterEdit(600, id -> true);
  }

  @Test
  void keepsReferencesAfterHundredsThatAnEditMadeInvalid() {
    checkReferencesAfterEdit(600, id -> id < 300);
  }

  /** Each stop names a successor, and old code removes the one that {@code isDetour} stops name. */
  private static void checkReferencesAfterEdit(int size, IntPredicate isDetour) {
    record Stop(int id, Integer next) {}
    record OldRoute(List<Integer> ids) {}
    record Route(List<Stop> stops) {
      Route {
        Set<Integer> ids = Set.copyOf(mapElements(stops, Stop::id));
        if (stops.stream().anyMatch(stop -> stop.next() != null && !ids.contains(stop.next()))) {
          throw new IllegalArgumentException("invalid route");
        }
      }
    }
    Upgrade<OldRoute, Route> upgrade =
        Upgrade.of(
            JsonCodec.of(OldRoute.class),
            JsonCodec.of(Route.class).withListKey("stops", "id"),
            old -> new Route(mapElements(old.ids(), id -> new Stop(id, null))),
            route -> new OldRoute(mapElements(route.stops(), Stop::id)));

    Route read =
        upgrade.readAfterEdit(
            new Route(
                createList(
                    size + 1, id -> new Stop(id, isDetour.test(id) ? size : (id + 1) % size))),
            new OldRoute(createList(size, id -> id)));

    assertThat(read.stops())
        .isEqualTo(
            createList(size, id -> new Stop(id, isDetour.test(id) ? null : (id + 1) % size)));
  }

  private static Price convertUp(OldPrice old) {
    return new Price(
        old.id(),
        old.dollars() * 100,
        old.saleDollars() == null ? 0 : (old.dollars() - old.saleDollars()) * 100);
  }

  private static OldPrice convertDown(Price price) {
    return new OldPrice(
        price.id(),
        price.cents() / 100,
        price.discount() == 0 ? null : (price.cents() - price.discount()) / 100);
  }

  private static <E> List<E> createList(int size, IntFunction<E> createElement) {
    return IntStream.range(0, size).mapToObj(createElement).toList();
  }
}
