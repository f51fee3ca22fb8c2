import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.client.Phasegate;
import io.phasegate.core.PhasegateException;
import java.nio.file.Path;
import java.sql.Connection;
import javax.sql.DataSource;

/** A batch job that declares no format or table, and runs one statement on the wrapped DataSource. */
public class SqlApp {
  public static void main(String[] arguments) throws Exception {
    Class<?> poolClass = Class.forName("org.postgresql.ds.PGSimpleDataSource");
    DataSource pool = (DataSource) poolClass.getConstructor().newInstance();
    poolClass.getMethod("setUrl", String.class).invoke(pool, "jdbc:postgresql://127.0.0.1/shop?user=shop");
    String result = "connected";
    try (Phasegate phasegate = Phasegate.builder().clusterFile(Path.of("cluster.yaml"))
            .service("nightly").buildName("1").dataSource(pool).connect();
        Connection connection = phasegate.getDataSource().getConnection()) {
      connection.createStatement().execute("INSERT INTO reports VALUES (1)");
    } catch (PhasegateException e) {
      result = e.getFailure().getCode().name();
    }
    System.out.println(new ObjectMapper().writeValueAsString(result));
    Runtime.getRuntime().halt(0);
  }
}
