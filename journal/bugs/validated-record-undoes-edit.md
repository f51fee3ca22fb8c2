# An edit was undone if constructors rejected every sample

Found by an independent tester (a model) of the area "workflow". Case: `validated-record-undoes-edit`.

**How it showed.** Ounces became grams, and both constructors checked a SKU's prefix. Old code changed 3 ounces to 4, and new code still read 100 grams.

**Cause.** The relations between fields came only from generated samples. With none, nothing was recorded, and nothing said so.

**Fix.** `FieldEffects` keeps one object of a real record for each type that rejects the samples (`Exemplars`), and derives samples from it by replacing each
field that the constructor and the converter accept.

**Cost.** Such a format repeats its analysis once for each such type, and a process keeps one copy of an object of that type.

**Tests.** `ValidatedRecordTest`.
