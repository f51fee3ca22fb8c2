package io.phasegate.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.phasegate.harness.servers.PgBouncer;
import io.phasegate.harness.servers.PostgresInstallation;
import io.phasegate.harness.servers.RedisServer;

/** Skips a test that needs PostgreSQL and Redis on a machine without them, except in CI. */
public final class ServerAssumptions {
  private ServerAssumptions() {}

  public static void assumeServersInstalled() {
    if (!Boolean.parseBoolean(System.getenv("CI"))) {
      assumeTrue(
          PostgresInstallation.findInstallation().isPresent(), PostgresInstallation.INSTALL_HINT);
      assumeTrue(RedisServer.findExecutable().isPresent(), RedisServer.INSTALL_HINT);
    }
  }

  static void assumePgBouncerInstalled() {
    assumeTrue(
        Boolean.parseBoolean(System.getenv("CI")) || PgBouncer.findExecutable().isPresent(),
        PgBouncer.INSTALL_HINT);
  }
}
