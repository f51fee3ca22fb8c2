# Erasure removed hidden fields that nobody erased

Found by an independent tester (a model), area "client": `computed-list-key-erases-fields`, `numeric-list-key-erases-fields`.

**Symptom.** The old build wrote back what it had read, and every hidden field of every element was gone.

**Cause.** The dependency was recorded from the key's getter, but the erasure searched the key in another listing of the record.
That one omitted computed properties, and had annotated ones only as JSON, without their numbers.

**Fix.** The erasure searches `ValueTexts.listKeyTexts`, which also walks every declared field, and so has each key that a
dependency can name. Stored dependencies become right without a migration. The text counts of null sources now include JSON numbers.

**Rejected.** Recording no dependency for such keys would not repair stored residuals, and would leave erased notes in them.

**Cost.** An old build's write walks annotated properties twice. **Test.** `ListKeyTest.rewriteKeeps*`, `GeneratedChangeTest`.
