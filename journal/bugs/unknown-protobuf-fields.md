# Unknown Protobuf fields were lost, or their edits undone

Found by an independent tester (a model), area "clients".

| Case | Cause | Fix |
|---|---|---|
| `update-drops-unknown-field` | Only the backfill checked that the new version can hold the field | A write in the new version makes the same check, and is refused |
| `unknown-field-lost-in-some-elements` | The check treated all elements together, and judged another value than the stored one | `UnknownFieldCheck` accounts for each occurrence in the stored value. The only changed element of a list keeps its fields |
| `residual-undoes-unknown-field-edit` | No source form shows an edit of a field that the old version does not declare | A residual field is discarded if unknown fields give it another value than its round trip had |

**Cost.** One more conversion for a record with unknown fields. Only `repair` or `delete` can replace a quarantined one after the switch.

**Test.** `UnknownFieldTest`.
