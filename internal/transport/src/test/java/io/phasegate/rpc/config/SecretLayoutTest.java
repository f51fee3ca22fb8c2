package io.phasegate.rpc.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.config.ClusterLayouts;
import io.phasegate.protocol.StoreKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Passwords and secret references in the servers of a cluster file. */
class SecretLayoutTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "redis://:s3cr3t@host:6379/2",
        "host:6379,password=s3cr3t",
        "redis://s3cr3t:host:6379",
        "redis://host:6379/s3cr3t",
        "redis://host:6379?password=a@s3cr3t",
        "redis://host -a s3cr3t"
      })
  void omitsPasswordFromLayout(String server) throws IOException {
    assertThat(describeLayout(server).toString()).doesNotContain("s3cr3t");
  }

  @Test
  void readsRelativeFileBesideClusterFile() throws IOException {
    ClusterConfig cluster = loadCluster("redis://:${file:password}@host");

    assertThat(cluster.getStore(StoreKind.CACHE).options().at("/servers/0").asText())
        .isEqualTo("redis://:${file:" + directory.resolve("./password") + "}@host");
    assertThat(ClusterLayouts.describeLayout(cluster)).isEqualTo(describeLayout("redis://host"));
  }

  @Test
  void keepsReferenceInLayoutAsWritten() throws IOException {
    assertThat(describeLayout("${file:../url}")).containsValue("[${file:../url}]");
    assertThat(describeLayout("${file:/run/url}")).containsValue("[${file:/run/url}]");
  }

  private Map<String, String> describeLayout(String server) throws IOException {
    return ClusterLayouts.describeLayout(loadCluster(server));
  }

  private ClusterConfig loadCluster(String server) throws IOException {
    return ClusterFile.load(
        Files.writeString(
            directory.resolve("cluster.yaml"),
            """
            coordinator: {nodes: [{id: coordinator-1, address: "127.0.0.1:7001"}]}
            cache: {type: redis, options: {servers: ["%s"]}}
            """
                .formatted(server)));
  }
}
