package io.phasegate.internal.format.merge;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import io.phasegate.internal.format.identity.ValueDigests;
import io.phasegate.internal.format.shape.ValueNode;
import java.time.temporal.TemporalAccessor;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Digests of parts of a value, which a store's change of notation leaves equal. */
final class ScalarDigests {
  private ScalarDigests() {}

  /** Returns 0 for an absent part. */
  static int computeDigest(@Nullable ValueNode node) {
    return node == null
        ? 0
        : Long.hashCode(ValueDigests.computeStoredDigest(node.getShape(), node.getValue()));
  }

  /** Returns whether {@code value} has no parts, and the same digest in every build. */
  static boolean isScalar(Object value) {
    return value instanceof String
        || value instanceof Number
        || value instanceof Boolean
        || value instanceof Enum
        || value instanceof EnumValueDescriptor
        || value instanceof TemporalAccessor
        || value instanceof UUID;
  }
}
