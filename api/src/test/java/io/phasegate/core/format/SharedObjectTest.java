package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.internal.format.merge.Residuals;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.Residual;
import org.junit.jupiter.api.Test;

/** A converter reuses the billing address as the shipping address. */
class SharedObjectTest {
  record OldAddress(String street) {}

  record OldCustomer(OldAddress billing) {}

  record Address(String street, String vatId) {}

  record Customer(Address billing, Address shipping) {}

  private static final Upgrade<OldCustomer, Customer> UPGRADE =
      Upgrade.of(
          OldCustomer.class,
          Customer.class,
          old -> {
            Address billing = new Address(old.billing().street(), null);
            return new Customer(billing, billing);
          },
          customer -> new OldCustomer(new OldAddress(customer.billing().street())));
  private static final OldCustomer EDITED = new OldCustomer(new OldAddress("Main St 2"));
  private static final Address PLAIN = new Address("Main St 1", null);
  private static final Address WITH_VAT_ID = new Address("Main St 1", "DE123");

  @Test
  void keepsHiddenFieldOfTheOriginalAndNoCopyOfItsStreet() {
    Envelope stored = UPGRADE.writeThenEdit(new Customer(WITH_VAT_ID, PLAIN), EDITED);

    assertThat(UPGRADE.newBuild().decode(stored).billing())
        .isEqualTo(new Address("Main St 2", "DE123"));
    assertThat(stored.toString()).doesNotContain("Main St 1");
  }

  @Test
  void keepsShippingAddressThatOldCodeTookFromTheFormerBillingAddress() {
    record OldOrder(OldAddress billing, OldAddress shipping) {}
    Upgrade<OldOrder, Customer> upgrade =
        Upgrade.of(
            OldOrder.class,
            Customer.class,
            old -> {
              Address billing = new Address(old.billing().street(), null);
              return new Customer(
                  billing,
                  old.shipping() == null ? billing : new Address(old.shipping().street(), null));
            },
            customer ->
                new OldOrder(
                    new OldAddress(customer.billing().street()),
                    customer.shipping() == null || customer.shipping().equals(customer.billing())
                        ? null
                        : new OldAddress(customer.shipping().street())));
    OldOrder edited = new OldOrder(EDITED.billing(), new OldAddress(PLAIN.street()));
    Envelope stored = upgrade.writeThenEdit(new Customer(PLAIN, null), edited);

    Envelope migrated = upgrade.newBuild().convert(stored, States.SWITCHED);

    assertThat(upgrade.newBuild().decode(stored).shipping()).isEqualTo(PLAIN);
    assertThat(upgrade.oldBuild().decode(upgrade.newBuild().convert(migrated, States.EXPANDED)))
        .isEqualTo(edited);
  }

  @Test
  void keepsTheCopyWhole() {
    assertThat(UPGRADE.readAfterEdit(new Customer(PLAIN, WITH_VAT_ID), EDITED))
        .isEqualTo(new Customer(new Address("Main St 2", null), WITH_VAT_ID));
  }

  @Test
  void keepsHiddenFieldOfAnOriginalThatWasStoredWhole() {
    ResidualData data =
        ResidualData.newBuilder()
            .setEncodingVersion(Residuals.ENCODING_VERSION)
            .addFields(
                ResidualField.newBuilder()
                    .addPath("billing")
                    .setValue(
                        ByteString.copyFromUtf8("{\"street\":\"Main St 1\",\"vatId\":\"DE123\"}")))
            .build();
    Envelope stored =
        UPGRADE.oldBuild().encode(EDITED, States.ONLY_V1, null).toBuilder()
            .addResiduals(
                Residual.newBuilder()
                    .setVersion(2)
                    .setConvertedVersion(1)
                    .setData(data.toByteString()))
            .build();

    assertThat(UPGRADE.newBuild().decode(stored).billing())
        .isEqualTo(new Address("Main St 2", "DE123"));
  }
}
