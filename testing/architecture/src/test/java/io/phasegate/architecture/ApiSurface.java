package io.phasegate.architecture;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.domain.properties.HasModifiers;
import io.phasegate.core.Internal;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The types and members that applications and adapters can link against. */
final class ApiSurface {
  /** Of the generated types, applications use two enums. The wire format governs the others. */
  private static final Pattern EXCLUDED_TYPES =
      Pattern.compile(
          "io\\.phasegate\\.(internal\\.|marketplace\\.|harness\\.(?!workload\\.)|protocol\\.(?!(ErrorCode|StoreKind)$)).*");

  static final String TYPE_MARKER = " is public";
  static final String REQUIRED_METHOD_SUFFIX = " must be implemented";

  static final List<JavaClass> TYPES =
      ArchitectureTest.CLASSES.stream()
          .filter(type -> !EXCLUDED_TYPES.matcher(type.getName()).matches() && isReachable(type))
          .toList();

  private ApiSurface() {}

  static Stream<JavaMember> streamMembers(JavaClass type) {
    return type.getMembers().stream()
        .filter(member -> isAccessible(member) && !member.isAnnotatedWith(Internal.class));
  }

  /** Returns one line for each fact that a compiled program can depend on. */
  static SortedSet<String> describeSignatures() {
    SortedSet<String> signatures = new TreeSet<>();
    for (JavaClass type : TYPES) {
      String name = type.getName();
      signatures.add(name + TYPE_MARKER + (type.isInterface() ? " interface" : " class"));
      Stream.concat(type.getAllRawSuperclasses().stream(), type.getAllRawInterfaces().stream())
          .filter(supertype -> isReachable(supertype) && !supertype.isEquivalentTo(Object.class))
          .filter(supertype -> !isInternal(supertype))
          .forEach(supertype -> signatures.add(name + " extends " + supertype.getName()));
      for (JavaMember member : streamMembers(type).toList()) {
        String signature =
            name
                + (member.getModifiers().contains(JavaModifier.STATIC) ? " static " : " ")
                + member.getName()
                + " "
                + member.getDescriptor();
        if (!member.getName().matches("equals|hashCode|toString")) {
          signatures.add(signature);
        }
        if (type.isInterface() && member.getModifiers().contains(JavaModifier.ABSTRACT)) {
          signatures.add(name + " " + member.getName() + REQUIRED_METHOD_SUFFIX);
        }
      }
    }
    return signatures;
  }

  static boolean isInternal(JavaClass type) {
    return type.getName().startsWith("io.phasegate.internal.");
  }

  private static boolean isReachable(JavaClass type) {
    return isAccessible(type) && type.getEnclosingClass().map(ApiSurface::isReachable).orElse(true);
  }

  private static boolean isAccessible(HasModifiers element) {
    return element.getModifiers().contains(JavaModifier.PUBLIC)
        || element.getModifiers().contains(JavaModifier.PROTECTED);
  }
}
