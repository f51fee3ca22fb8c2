# Erasure by a build that lacks a residual's version

## Problem

New code wrote `first` and `last` while version 1, with `name`, was the write version. Old code then cleared `name`, and
carried the residual with both parts along. After a rollback no build could ever merge it, so the parts stayed.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Encrypt a part with its round-trip value | A corrected `up` changes the key, and loses the part |
| Encrypt a part with its source field | Needs no store change, but a name can be guessed, and 0.1.0 cannot read the residual |
| Find the dependencies of each record at its write | Costs a conversion for each field, which is quadratic for lists |
| Find them once on samples, and record them in the residual | Chosen. 0.1.0 ignores them. |

A wrong dependency loses a field, while a missing one only keeps bytes that no read returns. So the analysis is conservative:
the merge must discard the field after every trial edit. A residual with dependencies is also exempt from the store's
carry-over in a put without a read, which costs such a put a conflict and a read.

The analysis added about 75 ms to the 880 ms of a cold start of the marketplace's formats, in one measurement.

## Wrong guesses

- "Discarded in every trial" was not enough. With `reservedCount <= count` in a constructor and small replacement values, every
  trial would discard `reservedCount`, and an ordinary decrement would lose it. Trials now use the smallest and the largest
  sample value, and a part must be derived by `up` or occur in the source's text.
- Removing single parts is unsafe: the merge's second rule would accept `last` without `first`. Parts go as a group.
- Replacing an element's key by another element's key made its fields appear to survive.

## Not covered

Merge functions, opaque codecs, lists within lists, converter branches that no sample reaches, and a residual that is two
versions above the writer's.
