# An element loses its hidden fields with its key, or gets those of an equal one (defined)

- **Found by** a model's review of the manual (X20).
- **Symptom.** Old code corrects an element's key, and new code reads it without its note. Old code removes the first of two equal elements, and the other has the first one's note.
- **Cause.** A write is a whole value. It does not say which stored element each of its elements was.
- **Why no fix is possible.** Correcting `lmap` to `lamp` gives the same bytes as removing one product and adding another, which must not get the note
  (`givesNoHiddenFieldToElementThatReplacesAnother`). Removing the first or the second of two equal elements also gives the same bytes. Any rule is wrong for one of each pair,
  and the present one never shows a note on another key. A refusal would fail every replacement of an element. Only an ID that both versions have tells them apart, and that is a list key.
- **Tests.** `MergeLimitsTest.elementWhoseKeyIsCorrectedIsNew` and `matchesEqualElementsInOrder` check the results that `docs/reference/lossy-changes.md` defines.
