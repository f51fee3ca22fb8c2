package io.phasegate.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ProtocolSchemaTest {
  private static ProtocolSchema previous;
  private static ProtocolSchema current;

  @BeforeAll
  static void loadSchemas() throws Exception {
    previous = new ProtocolSchema(PhasegateBuild.loadPrevious());
    current = new ProtocolSchema(PhasegateBuild.CURRENT);
  }

  @Test
  void keepsEveryFieldOfPreviousBuild() {
    assertThat(previous.definitions.entrySet())
        .isNotEmpty()
        .filteredOn(field -> !field.getValue().equals(current.definitions.get(field.getKey())))
        .as("removed or changed fields, which the previous build still writes")
        .isEmpty();
  }

  @Test
  void declaresEveryAddedField() throws Exception {
    assertThat(current.definitions.keySet())
        .filteredOn(name -> previous.hasTypeOf(name) && !previous.definitions.containsKey(name))
        .as(
            "added fields: gate each as docs/internals/cluster-versions.md says, and list it in testing/compatibility/added-fields.txt")
        .containsExactlyInAnyOrderElementsOf(ProtocolSchema.readAddedNames("gated", "ignorable"));
  }
}
