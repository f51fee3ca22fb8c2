# `start_edit` could store a payload of another version than its row

- **Found by** an independent tester (a model), from the code. It has no case.
- **Symptom.** A service that knew version 1 replaced the payload of a row of version 2, and the row kept its version.
- **Cause.** Only the versions of SQL tables were admitted, so a service could not name a format's, and nothing compared one with
  the row.
- **Fix.** `start_edit` admits the versions of every format, and the row trigger refuses a changed payload of another version.
  Without a name it expects the baseline's version, and for `phasegate sql` the write version.
- **Cost.** One more lookup for each row that an edit updates. A service that edits payloads beyond the baseline's version must name
  that.
- **Test.** `TriggerTest.refusesEditOfPayloadInAnotherVersionThanItNames`.
- **Failed attempt.** Comparing the rows as `jsonb` failed for a `json` column with U+0000 (`edit-fails-on-json-with-nul`).
