package io.phasegate.internal.postgres.store;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.ExemptMessages;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RequestHeader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.function.ToIntBiFunction;

/**
 * One attempt of a fenced request. The server refuses each transaction of {@code pipeline} if its
 * fence is above that of {@code catalog}, so checks against {@code catalog} are atomic with it.
 */
public record FencedSession(Pipeline pipeline, Catalog catalog, RequestHeader header) {
  public static FencedSession open(Pipeline pipeline, Catalog catalog, RequestHeader header)
      throws SQLException {
    return open(pipeline, catalog, header, Map.of());
  }

  /** A SQL table that {@code tableVersions} lacks is written with its oldest live version. */
  static FencedSession open(
      Pipeline pipeline, Catalog catalog, RequestHeader header, Map<String, Integer> tableVersions)
      throws SQLException {
    checkHeader(catalog, header);
    Sql check =
        addTableVersions(
            new EpochFence(catalog.kind()).createCheck(header, catalog.getFence().getEpoch()),
            catalog,
            (table, state) -> tableVersions.getOrDefault(table, state.getLiveVersions(0)));
    return new FencedSession(pipeline.withPreamble(check), catalog, header);
  }

  /** Opens a session in an application's transaction, whose commit checks the fence again. */
  public static FencedSession openNested(
      Connection connection,
      Catalog catalog,
      RequestHeader header,
      Map<String, Integer> tableVersions)
      throws SQLException {
    checkHeader(catalog, header);
    Sql check =
        Sql.of(
            "SELECT phasegate.check_epoch($1, $2), set_config('phasegate.epoch', $3::text, true)",
            catalog.getFence().getEpoch(),
            header.getClusterId(),
            header.getEpoch());
    return new FencedSession(
        Pipeline.createNested(connection)
            .withPreamble(
                addTableVersions(
                    check, catalog, (table, state) -> tableVersions.getOrDefault(table, 0))),
        catalog,
        header);
  }

  /**
   * Extends the select list of {@code check}, because an application's trigger can pass a write of
   * the library on to a SQL table that is being changed. Version 0 stands for none.
   */
  private static Sql addTableVersions(
      Sql check, Catalog catalog, ToIntBiFunction<String, FormatState> getVersion) {
    StringBuilder entries = new StringBuilder();
    catalog
        .getFence()
        .getFormatsMap()
        .forEach(
            (table, state) -> {
              int version =
                  state.getColumnChangesCount() == 0 ? 0 : getVersion.applyAsInt(table, state);
              if (version > 0) {
                entries.append(table).append('=').append(version).append(' ');
              }
            });
    return entries.isEmpty()
        ? check
        : Sql.of(
            "$1, set_config('phasegate.version_comment', $2, true)", check, entries.toString());
  }

  private static void checkHeader(Catalog catalog, RequestHeader header) throws SQLException {
    FenceRules.checkEpoch(catalog.getFence(), header);
    long fenceEpoch = catalog.getFence().getEpoch();
    if (Generations.getGeneration(header.getEpoch()) > Generations.getGeneration(fenceEpoch)) {
      throw SqlErrors.createGenerationError(fenceEpoch, header.getEpoch());
    }
    FenceRules.checkLineage(catalog.getFence(), header);
  }

  public void checkWrite(String format, Envelope envelope) {
    Limits.checkEnvelope(envelope);
    ExemptMessages.checkWrite(catalog.getFence(), header, format, envelope);
  }

  public RecordTable getRowTable(String format) {
    FleetState fence = catalog.getFence();
    return catalog
        .findRowTable(format)
        .orElseThrow(
            () ->
                new PhasegateException(
                    Failure.newBuilder()
                        .setCode(
                            header.getEpoch() > fence.getEpoch()
                                ? ErrorCode.LAGGING
                                : ErrorCode.UNKNOWN_FORMAT)
                        .setMessage(
                            "format=" + format + " has no table at epoch=" + fence.getEpoch())
                        .setFence(fence)
                        .build()));
  }
}
