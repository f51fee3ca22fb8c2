# A merge function modified the value that was being converted

Found by independent testers (models), area "clients": `merge-modifies-shared-value`, `merge-arguments-share-list`.

**Symptom.** A merge function removed an element from a list of `converted`. A rollback did not restore it, and a write changed the application's own object and stored that.

**Cause.** A converter may reuse the lists and objects of its argument. The loss was then computed from the modified argument, so the residual was empty.

**Fix.** Each argument of a merge function is the conversion of its own decoded copy. A value that its codec would change, such as an omitted empty list, is not copied.

**Not changed.** A merge function is no part of the converter identity. The identity exists because only the converters that derived a value can turn it back;
each build checks on every record that its own merge restores it. Pinning the function would force a rollback through the faulty one.

**Cost.** Two more encodings, decodings and conversions for each call of a merge function on a mutable value. **Test.** `MergeFunctionTest`.
