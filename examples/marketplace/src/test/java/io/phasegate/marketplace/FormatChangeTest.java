package io.phasegate.marketplace;

import io.phasegate.marketplace.change.V2ToV3;
import io.phasegate.marketplace.release.ReleaseV1V2;
import io.phasegate.marketplace.release.ReleaseV1V2V3;
import io.phasegate.marketplace.release.ReleaseV2V3;
import io.phasegate.marketplace.v1.FormatsV1;
import io.phasegate.marketplace.v2.FormatsV2;
import io.phasegate.marketplace.v2.LoginV2;
import io.phasegate.marketplace.v3.LoginV3;
import io.phasegate.testkit.Build;
import io.phasegate.testkit.FormatExtension;
import io.phasegate.testkit.FormatTester;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(FormatExtension.class)
class FormatChangeTest {
  @Test
  void changesFromV1ToV2(FormatTester tester) {
    checkChanges(tester, FormatsV1.FORMATS, ReleaseV1V2.FORMATS);
  }

  @Test
  void changesFromV2ToV3(FormatTester tester) {
    checkChanges(tester, FormatsV2.FORMATS, ReleaseV2V3.FORMATS);
  }

  @Test
  void changesLoginFromV2ToV3(FormatTester tester) {
    tester.checkChange(
        Build.of(FormatsV2.FORMATS.login(), LoginV2.class),
        Build.of(V2ToV3.addLoginVersion(FormatsV2.FORMATS.login()), LoginV3.class));
  }

  @Test
  void changesFromV1ToV3(FormatTester tester) {
    checkChanges(tester, FormatsV1.FORMATS, ReleaseV1V2V3.FORMATS);
  }

  @Test
  void keepsReleasedLayouts(FormatTester tester) {
    tester.checkReleasedLayouts(ReleaseV1V2V3.FORMATS.listing());
    tester.checkReleasedLayouts(ReleaseV1V2V3.FORMATS.login());
    tester.checkReleasedLayouts(ReleaseV1V2V3.FORMATS.order());
    tester.checkReleasedLayouts(Receipt.FORMAT);
  }

  private static void checkChanges(
      FormatTester tester, Formats<?, ?, ?> oldFormats, Formats<?, ?, ?> newFormats) {
    Iterator<Build<?>> newBuilds = createBuilds(newFormats).iterator();
    for (Build<?> oldBuild : createBuilds(oldFormats)) {
      Build<?> newBuild = newBuilds.next();
      if (newBuild.format().getNewestVersion() > oldBuild.format().getNewestVersion()) {
        tester.checkChange(oldBuild, newBuild);
      }
    }
  }

  private static <L extends Listing, S, O extends Order> List<Build<?>> createBuilds(
      Formats<L, S, O> formats) {
    return List.of(
        Build.of(formats.listing(), formats.types().listing()),
        Build.of(formats.login(), formats.types().login()),
        Build.of(formats.order(), formats.types().order()));
  }
}
