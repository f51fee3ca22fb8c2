package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.VersionLayout;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** Queries on the capabilities of a build. */
public final class Builds {
  private Builds() {}

  /** Returns whether {@code build} uses {@code format} but has no codec for {@code version}. */
  public static boolean lacksCodec(ServiceBuild build, String format, int version) {
    OptionalInt tableVersion = findTableVersion(build, format);
    if (tableVersion.isPresent()) {
      return tableVersion.getAsInt() < version;
    }
    return !listLayouts(build, format).isEmpty() && findLayout(build, format, version).isEmpty();
  }

  /** Returns the version that {@code build} uses, if it declares {@code format} as a SQL table. */
  public static OptionalInt findTableVersion(ServiceBuild build, String format) {
    return build.getCapabilitiesList().stream()
        .filter(capability -> capability.getSqlTable() && capability.getFormat().equals(format))
        .mapToInt(SqlTableRules::getUsedVersion)
        .findFirst();
  }

  public static Optional<VersionLayout> findLayout(ServiceBuild build, String format, int version) {
    return listLayouts(build, format).stream()
        .filter(layout -> layout.getVersion() == version)
        .findFirst();
  }

  /** Returns the layouts of {@code format}, or none if {@code build} does not use it. */
  public static List<VersionLayout> listLayouts(ServiceBuild build, String format) {
    for (FormatCapability capability : build.getCapabilitiesList()) {
      if (capability.getFormat().equals(format)) {
        return capability.getVersionsList();
      }
    }
    return List.of();
  }

  public static ServiceBuild createBuild(
      MemberIdentity identity, List<FormatCapability> capabilities) {
    ServiceBuild.Builder build =
        ServiceBuild.newBuilder()
            .setService(identity.getService())
            .setBuild(identity.getBuild())
            .addAllCapabilities(capabilities);
    return (identity.hasClusterVersions()
            ? build.setClusterVersions(identity.getClusterVersions())
            : build)
        .build();
  }
}
