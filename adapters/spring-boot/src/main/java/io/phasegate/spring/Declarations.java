package io.phasegate.spring;

import static java.util.Objects.requireNonNull;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.SqlTable;
import io.phasegate.internal.client.StaticDeclarations;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.SpringBootConfiguration;
import org.springframework.boot.system.ApplicationHome;
import org.springframework.util.ClassUtils;

/** The formats and SQL tables of the application, from the classes that the CLI also reads. */
final class Declarations {
  private final List<Class<?>> classes = new ArrayList<>();
  private final List<Format<?>> formats = new ArrayList<>();
  private final List<SqlTable> tables = new ArrayList<>();

  Declarations(ConfigurableListableBeanFactory beans, List<String> classNames)
      throws ReflectiveOperationException {
    for (String name : classNames) {
      classes.add(ClassUtils.forName(name, beans.getBeanClassLoader()));
    }
    if (classNames.isEmpty()) {
      for (String name : beans.getBeanNamesForAnnotation(SpringBootConfiguration.class)) {
        classes.add(ClassUtils.getUserClass(requireNonNull(beans.getType(name))));
      }
    }
    for (Class<?> type : classes) {
      for (Object declaration : StaticDeclarations.listDeclarations(type)) {
        if (declaration instanceof SqlTable table) {
          tables.add(table);
        } else {
          formats.add((Format<?>) declaration);
        }
      }
    }
  }

  void addToBuilder(Phasegate.Builder builder) {
    formats.forEach(builder::format);
    tables.forEach(builder::sqlTable);
  }

  /** Returns the name that {@code phasegate apply} gives the application's jar. */
  String getDefaultBuildName() {
    File source = classes.isEmpty() ? null : new ApplicationHome(classes.get(0)).getSource();
    return source != null && source.isFile()
        ? source.getName().replaceFirst("\\.jar$", "")
        : "development";
  }

  Format<?> getFormat(String name) {
    return formats.stream()
        .filter(format -> format.getName().equals(name))
        .findFirst()
        .orElseThrow(() -> createError("Format", name));
  }

  SqlTable getTable(String name) {
    return tables.stream()
        .filter(table -> table.getName().equals(name))
        .findFirst()
        .orElseThrow(() -> createError("SqlTable", name));
  }

  private IllegalArgumentException createError(String type, String name) {
    return new IllegalArgumentException(
        "no static field of classes=%s has a %s with name=%s"
            .formatted(classes.stream().map(Class::getName).toList(), type, name));
  }
}
