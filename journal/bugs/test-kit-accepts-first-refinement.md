# The test kit accepted a layout change that the coordinator refuses

Noted by an independent tester (a model).

**Symptom.** A released version got `@JsonDeserialize(as = ...)` with a class of more fields, and `checkReleasedLayouts` passed.

**Cause.** A layout file omitted `#refinements` if there were none, and so looked like a file of 0.2.0, which is not compared.

**Fix.** The property is always written, and `phasegate.recordLayouts` adds it to a file that lacks it. **Test.** `FormatTesterTest.rejectsFirstRefinementOfRecordedLayout`.
