# A converter that sorts undid an edit, or moved a field

Found by an independent tester (a model), area "clients".

| Case | Cause | Fix |
|---|---|---|
| `sorted-list-undoes-edit`, which 0.2.0 passed | The merge compares a list without a key by index, and accepts each part that equals the stored record or its round trip. With a tie, the list from before the edit equaled one of them everywhere | Such a list must also have the round trip of one of the two |
| `swapped-fields-contradict-edit` | One of two swapped numbers was restored alone, since it changed only an unedited field | With the converter that stored the residual, a field is not restored if the whole residual leaves those source fields as stored |
| `unknown-field-moves-to-other-element` | Elements that differ only in a nested message or an enum counted as equal, and were matched by index | If the common fields at every depth show a permutation, the unknown fields of moved elements are not copied, so the record is quarantined |

**Rejected by reasoning.** Copying an unknown field to the element's new index would be wrong for a converter that renumbers the only common field.

**Cost.** A conflicting merge takes up to seven more conversions for a trial. **Test.** `ReorderingConverterTest`.
