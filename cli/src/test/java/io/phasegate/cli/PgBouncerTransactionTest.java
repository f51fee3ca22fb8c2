package io.phasegate.cli;

import io.phasegate.harness.servers.PgBouncer;
import io.phasegate.harness.servers.PostgresServer;
import java.nio.file.Path;

class PgBouncerTransactionTest extends SqlTransactionTest {

  @Override
  String startDatabaseProxy(Path directory, PostgresServer server) throws Exception {
    ServerAssumptions.assumePgBouncerInstalled();
    PgBouncer pooler = new PgBouncer(directory, server);
    resources.push(pooler);
    return pooler.getUri();
  }
}
