package io.phasegate.internal.postgres.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.compatibility.PhasegateBuild;
import io.phasegate.simulator.cluster.SimulatedBuilds;
import java.lang.reflect.Field;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class GatedMigrationTest {
  private static final SchemaMigrator CURRENT = SchemaMigrator.CURRENT;

  private static Object previous;

  @BeforeAll
  static void loadPreviousMigrator() throws Exception {
    Field field =
        PhasegateBuild.loadPrevious()
            .classLoader()
            .loadClass(SchemaMigrator.class.getName())
            .getDeclaredField("CURRENT");
    field.setAccessible(true);
    previous = field.get(null);
  }

  @Test
  void needsOnlyMigrationsOfPreviousBuildUntilFinalization() throws Exception {
    int version = CURRENT.getRequiredVersion(SimulatedBuilds.PREVIOUS.getMaxVersion());

    assertThat(CURRENT.scripts().subList(0, version).equals(getPreviousScripts("scripts")))
        .as("the earlier migrations are unchanged, and each new one is from addGatedScript")
        .isTrue();
  }

  @Test
  void changesFunctionsOnlyWithMigration() throws Exception {
    assertThat(
            CURRENT.functionScripts().equals(getPreviousScripts("functionScripts"))
                || CURRENT.scripts().size() > getPreviousScripts("scripts").size())
        .as("a changed function has a script from addGatedScript, such as functions-only.sql")
        .isTrue();
  }

  private static List<?> getPreviousScripts(String accessorName) throws Exception {
    return (List<?>) previous.getClass().getMethod(accessorName).invoke(previous);
  }
}
