# Builds that differ only in code count as equal (open)

- **Found by** a model's review of the manual (X23).
- **Symptom.** A converter that is corrected for one value, without `withRevision`, is admitted after the switch, so two builds read that row differently. An opaque codec
  without `describeLayout` can change its bytes under one version number, and the other build then fails to decode them.
- **Cause.** A [converter's identity](../converter-identity.md) is its results on 32 samples, and an opaque codec shows no fields.
- **Why no fix is possible.** Whether two functions agree on every value is undecidable, and any finite set of samples misses a value that a correction can name. So a check either admits
  some different builds, or refuses some equal ones. A hash of the bytecode does the second, for every refactoring, which the manual permits (F11); it also misses a change in a library or a resource that the converter calls.
  A digest of an opaque codec's output has the same gap, and would refuse every correct codec with a nonce, a compression level or a rotated key.
- **Tests.** `IdentityLimitsTest` has an expected failure for each.
