import io.phasegate.core.format.Converter;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;

/**
 * Version 2 splits a name. Its merge function keeps the written split if the old build has changed only the
 * capitalization, so it needs the earlier parts in `previous`. CONTROL: the old build changes another field.
 */
public class Case {
  record PersonV1(String name, int age) {}

  record Person(String first, String last, int age) {}

  static Person convertUp(PersonV1 old) {
    int index = old.name().indexOf(' ');
    return index < 0
        ? new Person(old.name(), "", old.age())
        : new Person(old.name().substring(0, index), old.name().substring(index + 1), old.age());
  }

  static PersonV1 convertDown(Person person) {
    return new PersonV1(person.last().isEmpty() ? person.first() : person.first() + " " + person.last(), person.age());
  }

  static Person mergePerson(Person converted, Person previous) {
    String name = convertDown(converted).name();
    if (!name.equalsIgnoreCase(convertDown(previous).name())) {
      return converted;
    }
    int index = previous.first().length();
    return new Person(name.substring(0, index), name.substring(Math.min(index + 1, name.length())), converted.age());
  }

  public static void main(String[] arguments) {
    Fixture.checkResult("mary ann|smith", () -> {
      Format<PersonV1> oldFormat = Format.define("person", 1, JsonCodec.of(PersonV1.class));
      Format<Person> newFormat =
          Fixture.callOrRefuse(
              () ->
                  oldFormat.addVersion(
                      2,
                      JsonCodec.of(Person.class),
                      Converter.of(Case::convertUp).withMerge(Case::mergePerson),
                      Converter.of(Case::convertDown)));
      Person person =
          Fixture.readAfterOldEdit(
              oldFormat,
              newFormat,
              new Person("mary ann", "smith", 30),
              old -> Fixture.IS_CONTROL ? new PersonV1(old.name(), 31) : new PersonV1("Mary Ann Smith", old.age()));
      return (person.first() + "|" + person.last()).toLowerCase();
    });
  }
}
