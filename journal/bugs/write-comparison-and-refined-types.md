# A write was not compared with its decoded value, and the fingerprint omitted refined types

Found by an independent tester (a model), area "client": `omitted-property-reads-default`, `fingerprint-omits-implementation`.

**Omitted property.** With `@JsonInclude(NON_EMPTY)`, an empty list was acknowledged and read as the field's initializer. The check compared
the payload with its re-encoding, where an absent property is a notation. `JsonOmissions` now compares the written value with the decoded one,
also for a subclass of the root type. A converter's null still gets the initializer, now also in a read, so that an `update` can write back
what it read. Cost: one more comparison for each write of a type with `@JsonInclude`.

The first version refused every difference, also 19.90 read as 19.9 and a null `JsonNode` (`untyped-decimal-write-refused`,
`null-json-node-write-refused`). Only a null, empty or zero value can be omitted, so only those are compared.

**Refined type.** A field added to the class of `@JsonDeserialize(as = ...)` left the fingerprint unchanged, and the running build could not
decode the new rows. Describing that class in the extended fingerprint would refuse every registered build that has such a property. So
`VersionLayout` has a third fingerprint, which is compared if both sides have one, and which a registered layout takes from the first build.

Two leads against these fixes were reproduced. The third fingerprint was 0 for a type without refinements, as for a layout of 0.2.0, so the only refinement could be
added or removed; it is now never 0. And where a null got its initializer, the read also returned null for the empty values beside it, which it now sets again.

**Test.** `OmittedPropertyTest`, `RefinedFingerprintTest`, `RefinedLayoutTest`.
