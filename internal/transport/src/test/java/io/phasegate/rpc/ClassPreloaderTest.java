package io.phasegate.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import org.junit.jupiter.api.Test;

class ClassPreloaderTest {
  @Test
  void listsTheEncodersOfProtobuf() {
    assertThat(ClassPreloader.listNestedClasses(CodedOutputStream.class))
        .extracting(Class::getSimpleName)
        .contains("ArrayEncoder", "OutputStreamEncoder");
  }
}
