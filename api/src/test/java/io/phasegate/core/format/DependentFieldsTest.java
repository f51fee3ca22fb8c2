package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.Envelope;
import org.junit.jupiter.api.Test;

/** Edits of a field that another version computes together with other fields. */
class DependentFieldsTest {
  @Test
  void keepsEndOfIntervalThatIsMovedAndMovedBack() {
    record OldBooking(long startMinute, long endMinute) {}
    record Booking(long startSeconds, long durationSeconds) {}
    Upgrade<OldBooking, Booking> upgrade =
        Upgrade.of(
            OldBooking.class,
            Booking.class,
            old -> new Booking(old.startMinute() * 60, (old.endMinute() - old.startMinute()) * 60),
            booking ->
                new OldBooking(
                    booking.startSeconds() / 60,
                    (booking.startSeconds() + booking.durationSeconds()) / 60));
    Envelope moved = upgrade.writeThenEdit(new Booking(90, 570), new OldBooking(5, 15));

    Booking read =
        upgrade
            .newBuild()
            .decode(upgrade.oldBuild().encode(new OldBooking(1, 11), States.ONLY_V1, moved));

    assertThat(read.startSeconds() / 60).isEqualTo(1);
    assertThat((read.startSeconds() + read.durationSeconds()) / 60).isEqualTo(11);
  }

  @Test
  void readsSameValueAfterConversionToIntermediateVersion() {
    record FirstItem(long dollars, Long saleDollars) {}
    record SecondItem(long price, Long salePrice) {}
    record Item(long cents, Long saleCents) {}
    Upgrade<FirstItem, SecondItem> upgrade =
        Upgrade.of(
            FirstItem.class,
            SecondItem.class,
            old -> new SecondItem(old.dollars(), old.saleDollars()),
            item -> new FirstItem(item.price(), item.salePrice()));
    Format<Item> third =
        upgrade
            .newBuild()
            .addVersion(
                3,
                JsonCodec.of(Item.class),
                old ->
                    new Item(
                        old.price() * 100, old.salePrice() == null ? null : old.salePrice() * 100),
                item ->
                    new SecondItem(
                        item.cents() / 100,
                        item.saleCents() == null || item.saleCents() >= item.cents()
                            ? null
                            : item.saleCents() / 100));
    Envelope written = third.encode(new Item(1550, 1950L), States.ONLY_V1, null);

    Envelope edited = upgrade.oldBuild().encode(new FirstItem(25, null), States.ONLY_V1, written);

    assertThat(third.decode(edited))
        .isEqualTo(third.decode(third.convert(edited, States.SWITCHED)));
  }

  @Test
  void keepsEditOfUnitTwoVersionsBelowHiddenDigits() {
    record FirstParcel(int weight, String unit) {}
    record SecondParcel(int weight, String unitName) {}
    record Parcel(long grams, String unitName) {}
    Upgrade<FirstParcel, SecondParcel> upgrade =
        Upgrade.of(
            FirstParcel.class,
            SecondParcel.class,
            old -> new SecondParcel(old.weight(), old.unit()),
            parcel -> new FirstParcel(parcel.weight(), parcel.unitName()));
    Format<Parcel> third =
        upgrade
            .newBuild()
            .addVersion(
                3,
                JsonCodec.of(Parcel.class),
                old -> new Parcel(old.weight() * getGramsPerUnit(old.unitName()), old.unitName()),
                parcel ->
                    new SecondParcel(
                        (int) (parcel.grams() / getGramsPerUnit(parcel.unitName())),
                        parcel.unitName()));
    Envelope written = third.encode(new Parcel(2750, "kg"), States.ONLY_V1, null);

    Envelope edited =
        upgrade.oldBuild().encode(new FirstParcel(2000, "g"), States.ONLY_V1, written);

    assertThat(third.decode(edited)).isEqualTo(new Parcel(2000, "g"));
  }

  private static long getGramsPerUnit(String unit) {
    return "kg".equals(unit) ? 1000 : 1;
  }

  @Test
  void keepsEditOfFlagThatHiddenDigitsHadSet() {
    record OldReminder(long minutes, boolean enabled) {}
    record Reminder(long seconds) {}
    Upgrade<OldReminder, Reminder> upgrade =
        Upgrade.of(
            OldReminder.class,
            Reminder.class,
            old -> new Reminder(old.enabled() ? old.minutes() * 60 : 0),
            reminder -> new OldReminder(reminder.seconds() / 60, reminder.seconds() > 0));

    assertThat(upgrade.readAfterEdit(new Reminder(30), new OldReminder(0, false)))
        .isEqualTo(new Reminder(0));
  }

  @Test
  void dropsOldFieldThatWouldReverseNewWrite() {
    record OldBalance(long dollars, String kind) {}
    record Balance(long signedCents) {}
    Upgrade<OldBalance, Balance> upgrade =
        Upgrade.of(
            OldBalance.class,
            Balance.class,
            old -> new Balance(old.dollars() * ("debit".equals(old.kind()) ? -100 : 100)),
            balance ->
                new OldBalance(
                    Math.abs(balance.signedCents()) / 100,
                    balance.signedCents() < 0 ? "debit" : "credit"));
    Envelope stored = upgrade.oldBuild().encode(new OldBalance(0, "debit"), States.ONLY_V1, null);

    Envelope written = upgrade.newBuild().encode(new Balance(2500), States.ONLY_V1, stored);

    assertThat(upgrade.oldBuild().decode(written)).isEqualTo(new OldBalance(25, "credit"));
  }
}
