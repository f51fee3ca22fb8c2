package io.phasegate.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaMember;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares the API with api-baseline.txt, which {@code -Dphasegate.recordApi=true} rewrites. */
class ApiCompatibilityTest {
  private static final Path BASELINE_FILE = Path.of("api-baseline.txt");
  private static final Set<String> SIGNATURES = ApiSurface.describeSignatures();

  private static List<String> baseline;

  @BeforeAll
  static void readBaseline() throws IOException {
    if (Boolean.getBoolean("phasegate.recordApi")) {
      Files.write(BASELINE_FILE, SIGNATURES);
    }
    baseline = Files.readAllLines(BASELINE_FILE);
  }

  @Test
  void keepsEverySignatureOfBaseline() {
    assertThat(baseline)
        .as("signatures whose removal breaks compiled programs")
        .filteredOn(
            line -> !line.endsWith(ApiSurface.REQUIRED_METHOD_SUFFIX) && !SIGNATURES.contains(line))
        .isEmpty();
  }

  @Test
  void addsNoMethodThatImplementationsMustDefine() {
    assertThat(listAddedSignatures(ApiSurface.REQUIRED_METHOD_SUFFIX))
        .as(
            "interface methods that need a default, or an upgrade step and -Dphasegate.recordApi=true")
        .isEmpty();
  }

  @Test
  void exposesOnlyTypesOfBaseline() {
    assertThat(listAddedSignatures(ApiSurface.TYPE_MARKER))
        .as("public types that belong in io.phasegate.internal, or need -Dphasegate.recordApi=true")
        .isEmpty();
  }

  @Test
  void namesNoInternalTypeInSignatures() {
    assertThat(
            ApiSurface.TYPES.stream()
                .flatMap(ApiSurface::streamMembers)
                .filter(
                    member ->
                        member.getAllInvolvedRawTypes().stream().anyMatch(ApiSurface::isInternal))
                .map(JavaMember::getFullName))
        .as("members that expose an internal type and lack @Internal")
        .isEmpty();
  }

  private static List<String> listAddedSignatures(String marker) {
    return SIGNATURES.stream()
        .filter(line -> line.contains(marker) && !baseline.contains(line))
        .toList();
  }
}
