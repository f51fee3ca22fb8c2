package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Parser;
import io.phasegate.core.config.Address;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.membership.AdminMethods;
import io.phasegate.internal.membership.ClusterDiscovery;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.membership.WatchMethods;
import io.phasegate.internal.membership.backfill.BackfillMethods;
import io.phasegate.internal.routing.RelayMethods;
import io.phasegate.internal.rpc.LeaderMethods;
import io.phasegate.internal.rpc.PlacementMethods;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.spi.Sharding;
import io.phasegate.internal.store.driver.CacheMethods;
import io.phasegate.internal.store.driver.Deduplication;
import io.phasegate.internal.store.driver.QueueMethods;
import io.phasegate.internal.store.driver.StoreMethods;
import io.phasegate.internal.store.driver.TableMethods;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.VersionLayout;
import io.phasegate.rpc.Transport;
import io.phasegate.rpc.netty.NettyTransport;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares the method table and the test vectors of docs/internals/protocol.md with the code. */
class ProtocolDocumentTest {
  record UserV1(String name) {}

  record UserV2(String name, String phone) {}

  private static final Format<UserV2> FORMAT =
      Format.define("user", 1, JsonCodec.of(UserV1.class))
          .addVersion(
              2,
              JsonCodec.of(UserV2.class),
              user -> new UserV2(user.name(), null),
              user -> new UserV1(user.name()));
  private static final HexFormat HEX = HexFormat.of();

  private String document;

  @BeforeEach
  void readDocument() throws IOException {
    document = Files.readString(Path.of("../docs/internals/protocol.md"));
  }

  @Test
  void listsEveryMethod() throws Exception {
    Map<Integer, String> rows = new TreeMap<>();
    for (Class<?> holder :
        List.of(
            LeaderMethods.class,
            PlacementMethods.class,
            SessionMethods.class,
            ClusterDiscovery.class,
            WatchMethods.class,
            BackfillMethods.class,
            AdminMethods.class,
            StoreMethods.class,
            Deduplication.class,
            TableMethods.class,
            QueueMethods.class,
            CacheMethods.class,
            RelayMethods.class)) {
      for (Field field : holder.getFields()) {
        if (field.get(null) instanceof RpcMethod<?, ?> method) {
          String row =
              "| %d | `%s` | `%s` | `%s` |"
                  .formatted(
                      method.id(),
                      method.name(),
                      getTypeName(method.requestParser()),
                      getTypeName(method.responseParser()));
          assertThat(rows.put(method.id(), row))
              .as("another method with the ID of " + method.name())
              .isNull();
        }
      }
    }
    assertDocumented(String.join("\n", rows.values()));
  }

  @Test
  void givesRecordVectors() {
    UserV2 user = new UserV2("Ada", "555");
    for (int version : List.of(1, 2)) {
      FormatState state =
          FormatState.newBuilder().addLiveVersions(version).setWriteVersion(version).build();
      assertDocumented(
          "| Envelope at write version %d | `%s` |"
              .formatted(version, HEX.formatHex(FORMAT.encode(user, state, null).toByteArray())));
    }
    VersionLayout layout = FORMAT.getCapability().getVersions(0);
    assertDocumented(
        "| Fingerprint of the fields `%s` | `%016x` |"
            .formatted(new TreeMap<>(layout.getFieldsMap()), layout.getFingerprint()));
    for (String key : List.of("user7", "{user7}:cart", "user8")) {
      assertDocumented(
          "| Shard of `%s` among 1,000 | `%d` |".formatted(key, Sharding.getShard(key, 1000)));
    }
  }

  @Test
  void givesFrameVectors() throws IOException {
    String request = "0601022a0000000700000000";
    RpcHandlers handlers = new RpcHandlers();
    handlers.register(
        CacheMethods.GET_FENCE,
        (peer, unused) ->
            CompletableFuture.completedFuture(FleetState.newBuilder().setEpoch(5).build()));
    try (Transport transport = new NettyTransport(1)) {
      Address address = transport.listen(new Address("127.0.0.1", 0), handlers).getAddress();
      try (Socket socket = new Socket(address.host(), address.port())) {
        socket.getOutputStream().write(HEX.parseHex(request));
        assertDocumented(
            "| Request `cache.getFence`, call 7 | `%s` |\n| Its response, with epoch 5 | `%s` |"
                .formatted(request, HEX.formatHex(socket.getInputStream().readNBytes(14))));
      }
    }
  }

  private static String getTypeName(Parser<?> parser) throws IOException {
    return parser.parseFrom(new byte[0]).getClass().getSimpleName();
  }

  private void assertDocumented(String text) {
    assertThat(document).contains(text);
  }
}
