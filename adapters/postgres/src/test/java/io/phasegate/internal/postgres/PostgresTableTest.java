package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.store.conformance.TableConformance;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The table's contract on the tables that the adapter creates. */
class PostgresTableTest extends TableConformance {
  @TempDir static Path directory;

  @RegisterExtension
  static final PostgresExtension POSTGRES = new PostgresExtension(() -> directory);

  @Override
  protected PostgresTable getStore() {
    return POSTGRES.table;
  }

  @Override
  protected <T> T awaitResult(CompletableFuture<T> future) {
    return TestDatabase.awaitResult(future);
  }

  @Test
  void drainsEachAnnouncedSessionOnce() {
    MemberIdentity first = MemberIdentity.newBuilder().setSessionId(-7).setHost("web-1").build();
    MemberIdentity second = MemberIdentity.newBuilder().setSessionId(9).setProbePort(9000).build();
    awaitResult(getStore().checkLink(0));
    awaitResult(getStore().announceSession(0, first));
    awaitResult(getStore().announceSession(0, first));
    awaitResult(getStore().announceSession(0, second));

    assertThat(awaitResult(getStore().drainAnnouncedSessions(0)))
        .containsExactlyInAnyOrder(first, second);
    assertThat(awaitResult(getStore().drainAnnouncedSessions(0))).isEmpty();
  }
}
