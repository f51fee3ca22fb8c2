package io.phasegate.internal.postgres.recovery;

import io.phasegate.internal.postgres.jdbc.JdbcUrl;
import io.phasegate.internal.postgres.jdbc.Pipeline.RowMapper;
import io.phasegate.internal.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queries each server of a URL on a connection of its own. Blocks. */
public final class ServerSurvey {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerSurvey.class);
  private static final Map<String, String> PARAMETERS =
      Map.of("connectTimeout", "2", "socketTimeout", "5");

  /** The first row that the server with {@code hostIndex} returned. */
  record Answer<T>(int hostIndex, T value) {}

  private final Supplier<JdbcUrl> url;

  /** Whether one of these servers may succeed another whose acknowledged commits it can lack. */
  final boolean acceptsDataLoss;

  public ServerSurvey(Supplier<JdbcUrl> url) {
    this(url, /* acceptsDataLoss= */ false);
  }

  public ServerSurvey(Supplier<JdbcUrl> url, boolean acceptsDataLoss) {
    this.url = url;
    this.acceptsDataLoss = acceptsDataLoss;
  }

  /** Returns the highest fence of the servers that answer, or 0 if the URL has only one. */
  public long readHighestEpoch() {
    Sql query =
        Sql.of(
            "SELECT greatest(t.last_value, q.last_value) FROM phasegate.table_fence t, phasegate.queue_fence q");
    return queryServers(query, row -> row.getLong(1)).stream()
        .mapToLong(Answer::value)
        .max()
        .orElse(0);
  }

  /** Omits each server that fails or returns no row. Asks none if the URL has only one. */
  <T> List<Answer<T>> queryServers(Sql query, RowMapper<T> mapper) {
    int hostCount = url.get().getHostCount();
    return IntStream.range(0, hostCount == 1 ? 0 : hostCount)
        .mapToObj(
            index -> queryServer(index, query, mapper).map(value -> new Answer<>(index, value)))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns the first row, unless the server fails. Other statements may precede the query. */
  <T> Optional<T> queryServer(int hostIndex, Sql query, RowMapper<T> mapper) {
    try (Connection connection = url.get().openHostConnection(PARAMETERS, hostIndex);
        PreparedStatement statement = connection.prepareStatement(query.text())) {
      query.bindParameters(statement);
      boolean hasRows = statement.execute();
      while (!hasRows && statement.getUpdateCount() >= 0) {
        hasRows = statement.getMoreResults();
      }
      ResultSet row = statement.getResultSet();
      return row.next() ? Optional.of(mapper.mapRow(row)) : Optional.empty();
    } catch (SQLException e) {
      LOGGER.debug("The query failed on the server with hostIndex={}", hostIndex, e);
      return Optional.empty();
    }
  }
}
