# Declared field rules in place of the merge: rejected

## Problem

The merge infers an edit's intent from whole-record converters. In release 0.3.0 it had 22 classes with 3,900 lines, eight search limits and 11 known issues.
Calls cannot reveal which fields a function relates, so those errors seemed to have no complete fix.

## The design

Every field belongs to one declared rule: `move`, `add`, `drop`, `addDerived`, `dropDerived`, `convert`, `convertWithRemainder`, `nested` or `each`. A write that
changes a rule's fields recomputes that rule in the other version, and nothing else. A residual of `encoding_version` 2 guards each entry by a digest of its rule's
payload fields, so no search is needed, and old code can erase without a converter. Programs whose samples show only moves and constants would get inferred rules.

A prototype of 1,270 lines handled JSON records and lists. It is not in this repository.

| Evidence for it | Result |
|---|---|
| 2,000 random schemas, 10,000 histories, 900,000 reads, against a model without residuals | No difference and no leaked text |
| The known issues | 51 checks passed, of which 5 recorded undecidable cases |
| CPU time of a put with a date and a street; with a street in 1,000 elements | 3.8 us for 387; 1.8 ms for 157. The prototype had no purity checks |
| A backfill's conversion | 3.9 us for 4.4, so no gain |

## Why it was rejected

A reviewer (a model) wrote 37 ordinary histories to break it. **The prototype failed 33, and release 0.3.0 one**: after an edit and its reversal, erased digits returned.

| Failure | Example |
|---|---|
| The obvious declaration loses data | `convert("dollars", "price")`: an edit of the dollars turned EUR into USD. `convert` on a list lost the hidden fields of all elements |
| Inference fails at run time | `up` corrects "UK" to "GB", or `down` truncates. No sample shows it, so the row could be neither read nor replaced |
| No rule fits | Flat fields that become an optional object; a sealed subtype that gains a field; a key of two fields |
| Guards are brittle | `@JsonInclude(NON_EMPTY)` or the key order of `jsonb` counted as an edit |
| Size | 14,000 elements with three defaults took 1,122,937 bytes, over the limit, for 339,042 |
| Compatibility | Release 0.3.0 cannot read or replace encoding 2. A reader for encoding 1 without the merge refused 1.5% to 6.4% of records, and misread one |
| Types | String paths and `Object[]`: three wrongly typed declarations compiled and registered |

It also refused the programs of the README and the tutorial.

| Route | Of 246 test methods, surviving | Remaining loss |
|---|---|---|
| The design | At most 132 | Coarse rules |
| One rule for each connected group of fields | 199, simulated | Hidden list elements, masked fields |
| Optional rules beside the merge | 246 | The merge's, for converters |
| **Keep the merge** | 246 | The known issues, to be fixed one by one |

The repairs would have added six kinds of rule, removed the inference, and kept the merge for stored data: a second engine.

## What was kept

- The 37 histories are `OrdinaryHistoryTest`, and all pass. Checks that differed only in the prototype's declaration share one assertion.
- The generator and the model became `RandomChange` and `RuleModel`, the oracle of [the laws](merge-laws.md).
- The guard, for the one case in which samples and a trial can show the rule: see [erasure](erasure.md#refinements).

**Wrong guess.** Random schemas seemed enough evidence. They were generated from the rules, so they could not contain a change that no rule expresses.
