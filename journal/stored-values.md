# Judging loss on what is stored

## Problem

The round-trip check compared decoded objects, so it missed whatever decoding or encoding had lost: ignored properties,
null in a primitive, rounded decimals, date patterns. Beans were copied through `JsonNode`, which turns 19.90 into 19.9,
and the merge took that for an edit.

## Options

| Option | Outcome |
|---|---|
| Quarantine unless the bytes are reproduced | Not built: `jsonb` reorders keys, and old rows lack later properties |
| Keep every difference in the residual | Not built: the contract would discard ignored properties silently |
| Compare bytes, then exact trees; quarantine a loss and record a notation | Chosen |

Plain properties are still merged as objects. Annotated and undeclared ones are merged as nodes of an exact tree.

## Wrong guesses

- Unwrapped properties were first merged as trees. A generated type lost a field in a keyed list whose elements are
  written as arrays, so they are now merged as objects.
- A oneof member that only one version has is invisible to the converters, so each version kept its own selection.
  `OneofSelections` now treats the later selection as an edit.
- Recording the order of a set made the check of the merge fail at random for beans without `hashCode`.

Every write now runs the newest codec, so the codec warm-up is gone. [The cost of the checks](check-costs.md) has its own entry.

## Unknown Protobuf fields

They stayed in the old version's residual, so the contract discarded them. Quarantining every such record would block a change
for any table with a removed field. Moving them to the payload at the contract would need the old codec after it is gone. They
are now copied at each conversion, and a record is quarantined only if a field has no place. So they behave as without a
change: a read returns them, and a put of a new message replaces them.

## Lists without a key

A residual holds such a list whole, so one appended element lost the cents of all others. Refusing these types would have broken
programs of 0.1.0, and a list of numbers cannot have a key. `UnkeyedLists` matches elements by their round-trip values.
