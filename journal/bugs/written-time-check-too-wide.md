# The check of written times refused a right date, and stopped a cache silently

- **Found by** an independent tester (a model) of that check, before its release. Cases: `sql-date-write-refused`, `microsecond-row-never-cached`.
- **Symptom.** East of UTC, each `java.sql.Date` that the mapper writes as text was refused. A row with a timestamp in microseconds was never cached, with no sign.
- **Cause.** The check compared the date's milliseconds, although its value is the day. A fill that cannot be encoded was logged only for debugging.
- **Fix.** Such a date must keep its instant or its day; comparing only days refused one in a field of type `java.util.Date`. Each cache warns of its first such fill.
- **Test.** `WrittenTimeTest.acceptsSqlDateWhoseTextKeepsItsDay`. The warning has none.
