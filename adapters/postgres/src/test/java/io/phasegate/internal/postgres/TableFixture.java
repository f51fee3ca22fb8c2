package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createState;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createGet;

import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.internal.postgres.table.TableMapping;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.RowWrite;
import io.phasegate.store.conformance.FencedStoreFixture;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The steps that the tests of PostgreSQL's own behaviour share. */
public abstract class TableFixture extends FencedStoreFixture {
  public static final Envelope OLD_RECORD = createEnvelope(1, "1");

  @TempDir static Path directory;

  @RegisterExtension
  public static final PostgresExtension POSTGRES = new PostgresExtension(() -> directory);

  @Override
  protected final PostgresTable getStore() {
    return POSTGRES.table;
  }

  @Override
  protected final <T> T awaitResult(CompletableFuture<T> future) {
    return TestDatabase.awaitResult(future);
  }

  public static List<String> executeSql(String sql) throws SQLException {
    return POSTGRES.database.executeSql(sql);
  }

  /** Returns a connection with an open transaction in which {@code sql} has run. */
  static Connection beginTransaction(String isolationLevel, String sql) throws SQLException {
    return POSTGRES.database.beginTransaction(isolationLevel, sql);
  }

  public final CompletableFuture<CommitResponse> sendWrite(long epoch, RowWrite.Builder write) {
    return getStore().commit(createCommit(getStore(), epoch, write).build());
  }

  public final GetRowResponse getRow(long epoch, String key) {
    return awaitResult(getStore().getRow(createGet(epoch, key).build()));
  }

  final CompletableFuture<?> proposeSecondVersion() {
    return getStore()
        .confirmProposal(
            ConfirmProposalRequest.newBuilder()
                .setProposalId(1)
                .setProposedState(createState(2, 1, 1, 2))
                .build());
  }

  /** Runs baseline and enforce on a table whose key column is {@code id}. */
  public final void baselineAndEnforceTable(
      String format, String table, Map<String, TableMapping.Column> fields) {
    awaitResult(
        getStore()
            .baselineTable(
                new TableMapping(
                    format,
                    "public",
                    table,
                    List.of("id"),
                    1,
                    fields.isEmpty() ? "body" : null,
                    fields.isEmpty() ? Map.of() : Map.of(1, fields))));
    awaitResult(getStore().enforceTable(format));
  }
}
