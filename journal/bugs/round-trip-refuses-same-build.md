# Processes of one build refused each other's round trips

- **Found by** an independent tester (a model) of the round-trip digests, before their release. Case: `round-trip-refuses-same-build`.
- **Symptom.** `up` made a set with `Set.copyOf`, the record copied it into a `LinkedHashSet`, and `down` listed it. After the switch, further processes of that build got `NOT_ADMITTED`.
- **Cause.** The digest trusted the class of a container for a stable order. That holds for generated samples, but a converter's result can have the order of the JVM's salt in any container.
- **Fix.** If a result has a set or map with several elements, the round trip uses the sample with one element, or else no sample.
- **Lead.** The further conversions share the limits of sample sizes, so a converter with growing results can have fewer digests than before. A missing digest agrees with any.
- **Test.** `RoundTripOrderTest`. The rule for Protobuf maps has no test.
