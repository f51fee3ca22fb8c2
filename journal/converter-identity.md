# Converter purity and identity

Random and mutating converters lost edits, and a converter corrected before a rollback turned $25 into $250.
The options were reasoned about; only the last was built. [Its cost](check-costs.md) has its own entry.

| Option | Result |
|---|---|
| Hash of the bytecode | Refuses a refactored converter |
| Checksum of the original in each converted record | Enlarges every record, and needs a second rewrite after the contract |
| Stored records as samples | Puts application data into the coordinator's log |
| Results on seeded samples, and a declared revision | Chosen |

The identity has one digest for each sample, because a single hash would refuse a converter that was extended to
quarantined values. It is pinned at the switch, since until then every stored value comes from an application.

A build with a version that was never registered waits for the coordinator during an outage. Admitting it would let two
layouts write residuals under one number.

Two tests required converters that generate random IDs, and now use constants. Two others counted converter calls, and now
discount the samples and the repeated call.

Digests first used `String.hashCode`, so a converter that turned `Aa` into `BB` passed; they now have 64 bits. Between two opaque
codecs there were no samples, and every pair of converters had one identity. `OpaqueTypes` now finds the value's class in the codec.
