package io.phasegate.internal.format.json;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.util.LinkedHashSet;
import java.util.Set;

/** Makes the default mapper read back what it writes. */
public final class JsonDefaults {
  private JsonDefaults() {}

  public static SimpleModule createModule() {
    return new SimpleModule("phasegate")
        .addAbstractTypeMapping(Set.class, LinkedHashSet.class)
        .setDeserializerModifier(new DerivedPropertyModifier());
  }

  /** Skips a property that has only a getter, such as isEmpty(), in place of failing on it. */
  private static final class DerivedPropertyModifier extends BeanDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public BeanDeserializerBuilder updateBuilder(
        DeserializationConfig config, BeanDescription bean, BeanDeserializerBuilder builder) {
      for (BeanPropertyDefinition property : bean.findProperties()) {
        if (property.hasGetter()
            && !builder.hasProperty(property.getFullName())
            && builder.getAnySetter() == null) {
          builder.addIgnorable(property.getName());
        }
      }
      return builder;
    }
  }
}
