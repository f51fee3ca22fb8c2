# A map key was taken for a special segment of a path

Noted by an independent tester (a model) from the code of `WrittenDefaults`.

**Symptom.** A put failed if a map had the key `#key=`, and its value a new field that was null. Under a corrected converter, the entry `#unknown` lost its cents.

**Cause.** Residual paths mix map keys with the segments `#key=`, `#order` and `#unknown`, which several checks recognized by their text alone.

**Fix.** The first two count only under a list, and the last only in Protobuf. Escaping the keys would have changed the paths that 0.2.0 stored. **Test.** `MapKeyTest`.
