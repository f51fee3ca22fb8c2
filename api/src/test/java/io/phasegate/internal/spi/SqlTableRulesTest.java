package io.phasegate.internal.spi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.SqlTable;
import io.phasegate.core.store.FenceRules;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.ShardControlState;
import io.phasegate.protocol.UnregisteredProcess;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlTableRulesTest {
  private static final SqlTable ORIGINAL = SqlTable.of("shop.items");
  private static final SqlTable RENAMED =
      ORIGINAL.addVersion(2, columns -> columns.renameColumn("a", "b"));

  @ParameterizedTest
  @CsvSource({
    "1, 1, 1, true, false",
    "1, 2, 1, true, false",
    "1, 2, 2, true, true",
    "2, 2, 2, false, true"
  })
  void admitsBuildByShardFromSwitchUntilContract(
      int oldestVersion,
      int newestVersion,
      int writeVersion,
      boolean admitsOriginal,
      boolean admitsRenamed) {
    FormatState.Builder state =
        FormatState.newBuilder()
            .setSqlTable(true)
            .setWriteVersion(writeVersion)
            .addColumnChanges(
                RENAMED.getCapability().getVersions(1).getColumnChange().toBuilder()
                    .setStartEpoch(2));
    IntStream.rangeClosed(oldestVersion, newestVersion).forEach(state::addLiveVersions);
    ShardControlState control =
        ShardControlState.newBuilder()
            .setFence(FleetState.newBuilder().setEpoch(5).putFormats("shop.items", state.build()))
            .build();

    assertThat(isAdmitted(control, ORIGINAL)).isEqualTo(admitsOriginal);
    assertThat(isAdmitted(control, RENAMED)).isEqualTo(admitsRenamed);
    assertThat(isAdmitted(control, SqlTable.of("shop.items", 2))).isEqualTo(admitsRenamed);
  }

  private static boolean isAdmitted(ShardControlState control, SqlTable table) {
    try {
      FenceRules.admitProcess(
          control, UnregisteredProcess.newBuilder().addCapabilities(table.getCapability()).build());
      return true;
    } catch (PhasegateException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.NOT_ADMITTED);
      return false;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {" ", "a; b", "a -- b", "a) + (b", "(a", "a, b", "'a", "E'a\\'", "$$a$$"})
  void refusesTextThatIsNotOneExpression(String up) {
    assertThatThrownBy(() -> ORIGINAL.addVersion(2, columns -> columns.addColumn("b", "text", up)))
        .hasMessageContaining("up=\"" + up + "\" of column=b");
  }

  @Test
  void refusesMalformedDeclarations() {
    assertThatThrownBy(() -> SqlTable.of("public.items"))
        .hasMessageContaining("must omit the schema");
    assertThatThrownBy(() -> SqlTable.of("a b"))
        .hasMessageContaining("must be TABLE or SCHEMA.TABLE");
    assertThatThrownBy(() -> ORIGINAL.addVersion(2, columns -> columns))
        .hasMessageContaining("changes no column");
    assertThatThrownBy(() -> ORIGINAL.addVersion(3, columns -> columns.renameColumn("a", "b")))
        .hasMessageContaining("to version=2");
    assertThatThrownBy(() -> ORIGINAL.addVersion(2, columns -> columns.renameColumn("a", "a")))
        .hasMessageContaining("needs a new name");
  }
}
