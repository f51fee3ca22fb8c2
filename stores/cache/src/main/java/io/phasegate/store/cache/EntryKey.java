package io.phasegate.store.cache;

import io.phasegate.core.Limits;
import io.phasegate.protocol.EntryAddress;

/** The identity of an entry within a replica. */
record EntryKey(String format, String key) {
  static EntryKey from(EntryAddress address) {
    Limits.checkKey(address.getKey());
    return new EntryKey(address.getFormat(), address.getKey());
  }

  /** Returns a hash whose top bits select the segment and whose next bits select the token slot. */
  int getSpreadHash() {
    return hashCode() * 0x9E3779B9;
  }
}
