package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelocatedNettyTest {
  @ParameterizedTest
  @ValueSource(strings = {"channel.epoll.Epoll", "handler.ssl.OpenSsl"})
  @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
  void loadsItsNativeLibrary(String className) throws ReflectiveOperationException {
    Class<?> library = Class.forName("io.phasegate.internal.io.netty." + className);

    assertThat(library.getMethod("unavailabilityCause").invoke(null)).isNull();
  }
}
