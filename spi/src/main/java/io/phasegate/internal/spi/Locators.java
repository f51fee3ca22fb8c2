package io.phasegate.internal.spi;

import com.google.protobuf.ByteString;

/** Compares locators, which every store orders as unsigned bytes. */
public final class Locators {
  private Locators() {}

  /** Returns whether {@code locator} precedes {@code end}, where an empty end is unbounded. */
  public static boolean isBeforeEnd(ByteString locator, ByteString end) {
    return end.isEmpty()
        || ByteString.unsignedLexicographicalComparator().compare(locator, end) < 0;
  }
}
