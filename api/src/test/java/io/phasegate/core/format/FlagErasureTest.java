package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Old code clears an object of which it sees only a boolean, or undoes an erasing edit. */
class FlagErasureTest {
  record ConsentV1(boolean marketing) {}

  record Consent(boolean marketing, String ipAddress) {}

  record UserV1(String name, ConsentV1 consent) {}

  record User(String name, Consent consent) {}

  record HistoryV1(ConsentV1 consent, ConsentV1 formerConsent) {}

  record History(Consent consent, boolean former) {}

  record NameV1(String name) {}

  record Name(String first, String last) {}

  @Test
  void givesLaterObjectNoFieldOfClearedOne() {
    EditedChange<UserV1, User> users =
        EditedChange.create(
            UserV1.class,
            JsonCodec.of(User.class),
            old ->
                new User(
                    old.name(),
                    old.consent() == null ? null : new Consent(old.consent().marketing(), null)),
            user ->
                new UserV1(
                    user.name(),
                    user.consent() == null ? null : new ConsentV1(user.consent().marketing())));
    assertThat(
            users.readAfterEdits(
                new User("Al", new Consent(true, "192.0.2.7")),
                List.of(new UserV1("Al", null), new UserV1("Al", new ConsentV1(false)))))
        .isEqualTo(new User("Al", new Consent(false, null)));
  }

  @Test
  void keepsFieldsOfObjectThatMovesToAnotherField() {
    EditedChange<HistoryV1, History> histories =
        EditedChange.create(
            HistoryV1.class,
            JsonCodec.of(History.class),
            old -> {
              ConsentV1 consent = old.consent() != null ? old.consent() : old.formerConsent();
              return new History(
                  consent == null ? null : new Consent(consent.marketing(), null),
                  old.consent() == null && consent != null);
            },
            history -> {
              ConsentV1 consent =
                  history.consent() == null ? null : new ConsentV1(history.consent().marketing());
              return history.former() ? new HistoryV1(null, consent) : new HistoryV1(consent, null);
            });
    assertThat(
            histories.readAfterEdits(
                new History(new Consent(true, "192.0.2.7"), false),
                List.of(new HistoryV1(null, new ConsentV1(true)))))
        .isEqualTo(new History(new Consent(true, "192.0.2.7"), true));
  }

  @Test
  void keepsErasureIfOldCodeRestoresThePayload() {
    EditedChange<NameV1, Name> names =
        EditedChange.create(
            NameV1.class,
            JsonCodec.of(Name.class),
            old -> {
              String[] parts = (old.name() + " ").split(" ", 2);
              return new Name(parts[0], parts[1].trim());
            },
            name -> new NameV1(name.first() + " " + name.last()));
    assertThat(
            names.readAfterEdits(
                new Name("Mary Ann", "Smith"),
                List.of(new NameV1("Mary Ann Jones"), new NameV1("Mary Ann Smith"))))
        .isEqualTo(new Name("Mary", "Ann Smith"));
  }
}
