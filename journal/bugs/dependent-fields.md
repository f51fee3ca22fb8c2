# Edits of fields that another version computes together

Found by an independent tester (a model), with a generator of its own converters. The seeded test of the laws had none of these shapes. Test: `DependentFieldsTest`.

| Find | Cause | Result |
|---|---|---|
| A booking that old code moves and moves back ends a minute early. A regression | Old code removed the start's hidden seconds with its edit, and kept the duration's. After the second edit the duration had its round-trip checksum again, and was restored without the start | Fixed: hidden digits are removed with an edit only if that edit reaches no other hidden field |
| With three versions, the backfill to the second changed what the third reads. A regression | A conversion applies the erasures of each intermediate version, and a read did not | Fixed: a read applies them too |
| With three versions, the first changed 2 kg to 2000 g, and the third read its hidden 2750 g | The same | Fixed by the same line |
| Old code clears the only field that it sees of an object, and new code reads the object with its hidden fields | Restoring a field creates its absent parent, and `down` gives null for both | Undecidable without a declaration, which now exists; see below |
| Old code clears a flag that only hidden digits had set (30 s is 0 minutes and enabled) | Each probe of the flag gave one result in this record, so `DerivedFields` took it for derived | Fixed: a stored boolean or enum is not derived if it affects the round trip of any sample |
| Old code stored a debit of 0, and reads new code's credit of 25 as a debit | The hidden `kind` is restored, and the new version's residual makes the write read back, which is all that `WriteCheck` requires | Fixed: the restored fields must also leave the round trip of the payload unchanged |

For the first, marking the other fields as edited was not tried: old code cannot tell which of them depend on the edit, so it would mark them all.
**Cost:** such digits stay in the stored bytes, as in 0.3.0, and return if the edit is undone.

## The removed object

In 5a5d9c3c the residual has a hash of the path of each such object (`visible_object_hashes`, 4 bytes each), and the merge skips the fields of one that the converter no longer returns.

| Option | Result |
|---|---|
| Record every object that has a visible value | **Failed** 1 of 364 tests. `ShapeMergeTest.keepsNestedFieldWhileItsParentAppearsOrDisappears` expects a contact to keep its phone number when old code clears the email address |
| Infer the object's presence from the round-trip checksums, and store nothing | Not tried. An `up` that is corrected to return null for an object without visible values would look like an edit, and lose its hidden fields |
| Record it only if the converter also gives a hidden field a default that the empty object lacks | Passed every test and both cases. **Reverted** |

The card and the contact have the same structure and history, and opposite expected results. They differ only in the default: `up` must invent a brand, and leaves the phone number null.
That is a convention, and no proof of intent. A card whose hidden fields all default to null still returned, and a contact whose phone number defaults to `""` lost it with the email address,
which 0.3.0 keeps. The rule traded a value that stays for a confirmed value that is lost, against the third law, so it was reverted.

The two histories store the same bytes, so this belongs with the cases that a merge cannot know. An independent tester (a model) failed to refute that, but refuted the remedy that was proposed with it, a merge function that returns
`converted` when its object is null. That drops every other hidden field of the record, gives a later card the removed card's token, and cannot write an object that has only hidden fields.

So `Converter.withRemovableObject(path)` declares the other meaning. It uses the hashes of 5a5d9c3c, with the declaration in place of the guess. The token still returned at first, because erasure looked for the source of an object only among
objects; for a declared one, each nullable field beside it is now tried. That lost the hidden fields of a contact that exists with either an email address or a phone number, when old code replaced one by the other, as the tester then found. So only an object with one visible field is erased. Refusing every undeclared change of this shape was rejected without a trial: it would stop documented programs whose result is right, such as the contact.

## The flag and the sign

**Wrong guess.** The flag was first blamed on the round-trip checksum, which cannot show that edit. But `EditEvidence` already rejects a change between values that `up` maps to one; the merge never asked it.
A number or text that `up` ignores only in the record at hand still counts as derived.

For the sign, a probe of 0 in `MaskedFields` was rejected by reasoning: a hidden factor fits a total of 0 in any record, so reads would lose fields too.
