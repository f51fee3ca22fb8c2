package io.phasegate.internal.consensus.log;

/** Where a record, header included, is in the shared log. */
record RecordLocation(int segment, int offset, int length) {}
