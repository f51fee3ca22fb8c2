# `cache replace` lost entries, or brought back replaced ones

Found by independent testers (models), areas core and operator. Cases: `cache-replace-ready-before-copy`, `cache-replace-back-serves-stale`.

**Symptom.** A replacement was ready while empty, so the restart of a peer lost every entry. Replicas that moved back to nodes which had kept running served deleted rows.

**Cause.** The command returned at the seal, and the replacement stayed ready until its first page. A node that left the map kept its entries and tokens.

**Fix.** The command returns once the replacement has the map, from which it is unready until it has copied. A replica that finds itself in a map two or more generations
after its last one drops its entries and copies again. It answers no command of such a generation before that.

**Cost.** A replica that was cut off through two replacements of others also copies again.

**Test.** `CacheClientTest.replicaThatReturnsToTheMapDropsWhatWasWrittenOver`.
