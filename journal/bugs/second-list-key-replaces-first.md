# A second list key silently replaced the first

- **Found by** an independent tester (a model). Case: `second-list-key-replaces-first`.
- **Symptom.** Two lists of one element type declared `payee` and `payer` as their keys. Old code removed an element of the first, and the remaining one got the removed one's hidden memo.
- **Cause.** Both codecs store a key by element type, so the second call changed the key of both lists. Only the Javadoc said that a key covers the type.
- **Fix.** `withListKey` refuses a key that contradicts the one that the list's type has.
- **Rejected.** Keys by path: a shape is built once for each type, and a recursive type has no finite set of paths.
- **Cost.** A program with such a declaration no longer starts. Removing the earlier call keeps its behaviour; an element type for each list gives it what it declared.
- **Test.** `ConflictingListKeysTest`.
