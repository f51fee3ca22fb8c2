package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherUmaskTest {
  @ParameterizedTest
  @CsvSource({"node, rw-------", "backup, rw-------", "restore, rw-------", "plan, rw-r--r--"})
  void commandsThatWriteRecordsCreateOwnerOnlyFiles(
      String command, String expectedMode, @TempDir Path home) throws Exception {
    Files.createFile(Files.createDirectory(home.resolve("lib")).resolve("jvm.options"));
    Path bin = Files.createDirectory(home.resolve("bin"));
    Path launcher = Files.copy(Path.of("../bin/phasegate"), bin.resolve("phasegate"));
    Path logFile = home.resolve("gc.log");
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", "umask 022; bash \"$0\" $1", launcher.toString(), command);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("PHASEGATE_JAVA_OPTIONS", "-Xlog:gc:file=" + logFile + " -version");

    assertThat(builder.start().waitFor()).isZero();

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(logFile)))
        .isEqualTo(expectedMode);
  }
}
