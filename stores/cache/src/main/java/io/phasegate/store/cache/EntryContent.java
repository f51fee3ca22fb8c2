package io.phasegate.store.cache;

import io.phasegate.protocol.Envelope;

/** What a fill, a write or a conversion stores in an entry. */
record EntryContent(long revision, Envelope envelope, boolean tableBacked) {}
