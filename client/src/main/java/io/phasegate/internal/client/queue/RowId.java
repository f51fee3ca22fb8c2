package io.phasegate.internal.client.queue;

import io.phasegate.client.table.RowMutation;

/** Identifies a table row. */
record RowId(String format, String key) {

  static RowId of(RowMutation mutation) {
    return new RowId(mutation.getFormat().getName(), mutation.getKey());
  }
}
