package io.phasegate.internal.postgres;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the cluster's generation without the coordinator, from all servers of a URL. */
final class ServerSurvey {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerSurvey.class);
  private static final Map<String, String> PARAMETERS =
      Map.of("connectTimeout", "2", "socketTimeout", "5");

  private ServerSurvey() {}

  /** Returns the highest fence of the servers that answer, or 0 if the URL has only one. */
  static long readHighestEpoch(JdbcUrl url) {
    return url.getHostCount() == 1
        ? 0
        : IntStream.range(0, url.getHostCount())
            .mapToLong(index -> readEpoch(url, index))
            .max()
            .orElse(0);
  }

  private static long readEpoch(JdbcUrl url, int hostIndex) {
    try (Connection connection = url.openHostConnection(PARAMETERS, hostIndex);
        Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery(
                "SELECT greatest(t.last_value, q.last_value) FROM phasegate.table_fence t, phasegate.queue_fence q")) {
      row.next();
      return row.getLong(1);
    } catch (SQLException e) {
      LOGGER.debug("The server with hostIndex={} reports no fence", hostIndex, e);
      return 0;
    }
  }
}
