package io.phasegate.internal.coordinator.state;

import static io.phasegate.internal.coordinator.TestRequests.createBuild;
import static io.phasegate.internal.coordinator.TestRequests.createStart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.spi.BuildCompatibility;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.VersionLayout;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class DeclarationRulesTest extends StateFixture {
  private static final ServiceBuild OLD_BUILD = createBuild("web", "cart", 1);

  /** Release 0.2.0 registered neither a refined fingerprint nor a key. */
  private static final ServiceBuild RELEASED_BUILD =
      changeVersion(
          createBuild("web", "cart", 1, 2),
          layout ->
              layout
                  .setExtendedFingerprint(5)
                  .getConverterBuilder()
                  .setSourceVersion(1)
                  .addAllSampleDigests(List.of(11, 21)));

  private static final ServiceBuild BUILD =
      changeVersion(
          RELEASED_BUILD, layout -> layout.setRefinedFingerprint(7).putListKeys("lines", "sku"));
  private static final ServiceBuild OTHER_KEY_BUILD =
      changeVersion(BUILD, layout -> layout.putListKeys("lines", "offerId"));
  private static final ServiceBuild CORRECTED_DOWN_BUILD =
      changeVersion(BUILD, layout -> layout.getConverterBuilder().setSampleDigests(1, 23));

  @Test
  void refusesNewVersionWhoseCodecDescribesNoLayout() {
    registerSession(OLD_BUILD);
    ServiceBuild undescribed = changeVersion(BUILD, layout -> layout.setIsUndescribed(true));

    assertThatThrownBy(() -> registerSession(undescribed))
        .hasMessageContainingAll("NOT_ADMITTED", "version=2", "describeLayout");

    // An earlier release has registered that version.
    registerSession(RELEASED_BUILD);
    assertThat(state.getAdmission().findRefusal(undescribed)).isEmpty();
  }

  @Test
  void refusesOtherKeyUntilTheContractOfAReleasedChange() {
    deregisterSession(registerSession(RELEASED_BUILD));
    registerSession(BUILD);

    assertThatThrownBy(() -> registerSession(OTHER_KEY_BUILD))
        .hasMessageContainingAll(
            "NOT_ADMITTED", "keyField=sku", "list=lines", "phasegate contract cart");

    executeCommand(createStart("cart", 2));
    drainVersion("cart", 1);
    assertThat(listLiveVersions("cart")).containsExactly(2);
    assertThat(state.getAdmission().findRefusal(OTHER_KEY_BUILD)).isEmpty();
  }

  @Test
  void higherRevisionRestoresTheKeyOfTheReleasedBuild() {
    deregisterSession(registerSession(RELEASED_BUILD));
    deregisterSession(registerSession(OTHER_KEY_BUILD));
    assertThatThrownBy(() -> registerSession(BUILD)).hasMessageContaining("withRevision(1)");

    registerSession(changeVersion(BUILD, layout -> layout.getConverterBuilder().setUpRevision(1)));

    assertThat(state.getAdmission().findRefusal(OTHER_KEY_BUILD)).isPresent();
  }

  @Test
  void refusesCorrectedDownOfAReleasedChangeWithoutARevision() {
    deregisterSession(registerSession(RELEASED_BUILD));
    assertThatThrownBy(() -> registerSession(CORRECTED_DOWN_BUILD))
        .hasMessageContainingAll("NOT_ADMITTED", "withRevision(1)", "down");

    registerSession(
        changeVersion(BUILD, layout -> layout.getConverterBuilder().setSampleDigests(0, 13)));

    assertThat(state.getAdmission().findRefusal(CORRECTED_DOWN_BUILD)).isPresent();
    registerSession(
        changeVersion(
            CORRECTED_DOWN_BUILD, layout -> layout.getConverterBuilder().setDownRevision(1)));
  }

  @Test
  void admitsOtherKeyAndCorrectedDownInALaterChange() {
    registerSession(BUILD);

    assertThat(state.getAdmission().findRefusal(OTHER_KEY_BUILD)).isEmpty();
    assertThat(state.getAdmission().findRefusal(CORRECTED_DOWN_BUILD)).isEmpty();
  }

  private static ServiceBuild changeVersion(
      ServiceBuild build, Consumer<VersionLayout.Builder> change) {
    ServiceBuild.Builder changed = build.toBuilder();
    FormatCapability.Builder capability =
        changed.getCapabilitiesBuilder(0).setIdentityScheme(BuildCompatibility.IDENTITY_SCHEME);
    change.accept(capability.getVersionsBuilder(1));
    return changed.build();
  }
}
