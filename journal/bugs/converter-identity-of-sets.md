# One build had another converter identity in each JVM

Found by an independent tester (a model), area "client": `same-build-other-converter-identity`.

**Symptom.** After the switch, most new processes of the same build got `NOT_ADMITTED`.

**Cause.** `down` copied a `Set.copyOf` to a list, whose order depends on a salt of the JVM. The identity hashes lists in order.

**Fix.** A sample with a set or map of unstable order gets the digest 0, which matches every registered one. It is replaced by a digest, in a
new field, of the same sample with one element in each collection. That also covers a set that is joined to a string.

**Rejected.** Hashing lists without their order would change all registered identities, and would not tell a sorting converter from a copying one.

**Limit.** A converter that builds such a set itself, and returns its order in a list, still differs between JVMs: it is not pure.

**Test.** `IterationOrderTest`.
