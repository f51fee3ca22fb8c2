package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URL;
import java.util.List;
import org.junit.jupiter.api.Test;

class BuildClassLoaderTest {
  private static final String KOTLIN_CLASS_NAME = "kotlin.Unit";

  @Test
  void prefersKotlinOfApplicationAndJacksonOfCommand() throws Exception {
    Class<?> commandClass = Class.forName(KOTLIN_CLASS_NAME);
    try (BuildClassLoader loader =
        new BuildClassLoader(List.of(getJar(commandClass), getJar(ObjectMapper.class)))) {
      assertThat(loader.loadClass(KOTLIN_CLASS_NAME).getClassLoader()).isSameAs(loader);
      assertThat(loader.loadClass(ObjectMapper.class.getName())).isSameAs(ObjectMapper.class);
    }
  }

  @Test
  void usesKotlinOfCommandIfApplicationHasNone() throws Exception {
    try (BuildClassLoader loader = new BuildClassLoader(List.of())) {
      assertThat(loader.loadClass(KOTLIN_CLASS_NAME)).isSameAs(Class.forName(KOTLIN_CLASS_NAME));
    }
  }

  private static URL getJar(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation();
  }
}
