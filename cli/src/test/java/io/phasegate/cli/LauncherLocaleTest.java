package io.phasegate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherLocaleTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "C", "xx_XX.UTF-8"})
  void startsJavaWithUtf8InPlaceOfAscii(String locale, @TempDir Path home) throws Exception {
    Files.createDirectory(home.resolve("lib"));
    Path bin = Files.createDirectory(home.resolve("bin"));
    Path launcher = Files.copy(Path.of("../bin/phasegate"), bin.resolve("phasegate"));
    Path java = Files.writeString(bin.resolve("java"), "#!/bin/sh\nlocale charmap\n");
    assertThat(java.toFile().setExecutable(true)).isTrue();
    ProcessBuilder builder = new ProcessBuilder("bash", launcher.toString(), "sql");
    builder.environment().keySet().removeIf(name -> name.startsWith("LC_"));
    builder.environment().put("LANG", locale);
    builder.environment().put("JAVA_HOME", home.toString());

    assertThat(new String(builder.start().getInputStream().readAllBytes(), UTF_8))
        .isEqualTo("UTF-8\n");
  }
}
