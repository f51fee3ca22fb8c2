package io.phasegate.internal.store.cache;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.Envelope;

/**
 * What a fill, a write or a conversion stores in an entry.
 *
 * @param envelopeBytes the serialized {@code envelope}
 */
record EntryContent(
    long revision,
    Envelope envelope,
    ByteString envelopeBytes,
    boolean tableBacked,
    ByteString mergedWrites) {
  EntryContent(long revision, Envelope envelope, boolean tableBacked, ByteString mergedWrites) {
    this(revision, envelope, envelope.toByteString(), tableBacked, mergedWrites);
  }

  EntryContent(long revision, Envelope envelope, boolean tableBacked) {
    this(revision, envelope, tableBacked, ByteString.EMPTY);
  }
}
