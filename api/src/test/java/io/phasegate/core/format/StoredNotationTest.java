package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.Envelope;
import java.math.BigDecimal;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A row of release 0.2.0 has its column's notation in place of the written one, which is no edit.
 */
class StoredNotationTest {
  record Total(BigDecimal price) {}

  record Parts(BigDecimal net, BigDecimal tax) {}

  private static final Parts PARTS = new Parts(BigDecimal.valueOf(20), BigDecimal.valueOf(5));

  @Test
  void keepsWrittenFieldsUntilThePaddedNumberIsEdited() {
    Format<Parts> format =
        Upgrade.of(
                Total.class,
                Parts.class,
                total -> new Parts(total.price(), BigDecimal.ZERO),
                parts -> new Total(parts.net().add(parts.tax())))
            .newBuild();
    Envelope written = format.encode(PARTS, States.ONLY_V1, null);

    assertThat(format.decode(replacePayload(written, "{\"price\":25.00}"))).isEqualTo(PARTS);
    assertThat(format.decode(replacePayload(written, "{\"price\":25.01}")))
        .isEqualTo(new Parts(new BigDecimal("25.01"), BigDecimal.ZERO));
  }

  @Test
  void keepsEditOfTheNotationInACurrentRecord() {
    Upgrade<Total, Parts> upgrade =
        Upgrade.of(
            Total.class,
            Parts.class,
            total -> new Parts(total.price(), BigDecimal.ZERO),
            parts -> new Total(parts.net().add(parts.tax())));
    BigDecimal edited = new BigDecimal("25.00");

    Parts read = upgrade.readAfterEdit(PARTS, new Total(edited));

    assertThat(read.net().add(read.tax())).isEqualTo(edited);
  }

  @Test
  void keepsEditOfTheNotationInARecordAtItsSizeLimit() {
    record OldInvoice(BigDecimal price) {}
    record Invoice(BigDecimal net, BigDecimal tax, String currency, String note) {}
    Upgrade<OldInvoice, Invoice> upgrade =
        Upgrade.of(
            OldInvoice.class,
            Invoice.class,
            old -> new Invoice(old.price(), BigDecimal.ZERO, "USD", ""),
            invoice -> new OldInvoice(invoice.net().add(invoice.tax())));
    IntFunction<Envelope> writeInvoice =
        length ->
            upgrade
                .newBuild()
                .encode(
                    new Invoice(PARTS.net(), PARTS.tax(), "USD", "n".repeat(length)),
                    States.ONLY_V1,
                    null);
    int length = Limits.MAX_ENVELOPE_BYTES - 1000;
    int releasedSize = Upgrade.toReleasedForm(writeInvoice.apply(length)).getSerializedSize();
    Envelope stored = writeInvoice.apply(length + Limits.MAX_ENVELOPE_BYTES - releasedSize - 20);
    BigDecimal edited = new BigDecimal("25.00");

    Invoice read =
        upgrade
            .newBuild()
            .decode(upgrade.oldBuild().encode(new OldInvoice(edited), States.ONLY_V1, stored));

    assertThat(read.net().add(read.tax())).isEqualTo(edited);
  }

  @Test
  void rollbackKeepsOldFieldsOfAPaddedNumber() {
    Upgrade<Parts, Total> upgrade =
        Upgrade.of(
            Parts.class,
            Total.class,
            parts -> new Total(parts.net().add(parts.tax())),
            total -> new Parts(total.price(), BigDecimal.ZERO));
    Envelope migrated =
        upgrade
            .newBuild()
            .convert(upgrade.oldBuild().encode(PARTS, States.ONLY_V1, null), States.SWITCHED);

    Envelope rolledBack =
        upgrade
            .newBuild()
            .convert(replacePayload(migrated, "{\"price\":25.0000}"), States.EXPANDED);

    assertThat(upgrade.oldBuild().decode(rolledBack)).isEqualTo(PARTS);
  }

  @Test
  void paddedDerivedFieldFollowsItsSourceAfterARollback() {
    assertThat(readFeeAfterRollbackAndEdit(UnaryOperator.identity())).isEqualByComparingTo("15");
  }

  @Test
  @ExpectedToFail(
      value = "release 0.2.0 did not mark derived fields",
      withExceptions = AssertionError.class)
  void paddedDerivedFieldOfAReleasedRowFollowsItsSourceAfterARollback() {
    assertThat(readFeeAfterRollbackAndEdit(row -> row.toBuilder().clearDerivation().build()))
        .isEqualByComparingTo("15");
  }

  private static BigDecimal readFeeAfterRollbackAndEdit(UnaryOperator<Envelope> toStoredRow) {
    record OldOrder(int quantity) {}
    record Order(int quantity, BigDecimal fee) {}
    Upgrade<OldOrder, Order> upgrade =
        Upgrade.of(
            OldOrder.class,
            Order.class,
            old -> new Order(old.quantity(), BigDecimal.valueOf(5L * old.quantity())),
            order -> new OldOrder(order.quantity()));
    Format<Order> format = upgrade.newBuild();
    Envelope migrated =
        format.convert(
            upgrade.oldBuild().encode(new OldOrder(1), States.ONLY_V1, null), States.SWITCHED);
    Envelope rolledBack =
        format.convert(
            replacePayload(toStoredRow.apply(migrated), "{\"quantity\":1,\"fee\":5.00}"),
            States.EXPANDED);

    Envelope edited = upgrade.oldBuild().encode(new OldOrder(3), States.ONLY_V1, rolledBack);

    return format.decode(edited).fee();
  }

  @ParameterizedTest
  @CsvSource({
    "10:00, 10:00:00, true",
    "10:00:01.500, 10:00:01.5, true",
    "10:00:00.000Z, 10:00:00Z, true",
    "10:00:00+00:00, 10:00:00Z, true",
    "10:00:01.5, 10:00:01.05, false",
    "10:00:10, 10:00:01, false",
    "10:00:00, 10:00:00Z, false"
  })
  void keepsWrittenTimeUnlessItsValueIsEdited(String written, String stored, boolean isKept) {
    record OldEvent(String start) {}
    record Event(String day, String time) {}
    Format<Event> format =
        Upgrade.of(
                OldEvent.class,
                Event.class,
                old -> new Event(old.start(), ""),
                event ->
                    new OldEvent(
                        event.time().isEmpty() ? event.day() : event.day() + "T" + event.time()))
            .newBuild();
    Envelope record = format.encode(new Event("2027-01-09", written), States.ONLY_V1, null);

    Event read = format.decode(replacePayload(record, "{\"start\":\"2027-01-09T" + stored + "\"}"));

    assertThat(read.time()).isEqualTo(isKept ? written : "");
  }

  private static Envelope replacePayload(Envelope record, String json) {
    return Upgrade.toReleasedForm(record).toBuilder()
        .setPayload(ByteString.copyFromUtf8(json))
        .build();
  }
}
