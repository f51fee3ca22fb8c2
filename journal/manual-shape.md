# The shape of the manual

**Problem.** `docs/` had 58,000 words in 38 pages of one directory, and each page stated its exceptions beside the normal case. A new user could not tell
which pages to read. `cache.md`, for example, had the quorum protocol and no example of a call.

| Option | Result |
|---|---|
| Shorten every page | Rejected. Nearly every sentence is a limit, a reason or an upgrade step that still holds. Only two tables of `coordinator.md` and a few procedures were repetitions |
| Write a guide on top of the unchanged pages | Rejected. Every example and procedure would exist twice |
| Move the normal case into ten pages, and the rest into `reference/`, `internals/` and `testing/` | Chosen. The manual has 6,400 words. The total did not fall |

The manual stays directly in `docs/`, and has no directory of its own. So the pages that tests execute (the tutorial, the Redis ACL, and the removal from PostgreSQL) keep their paths.

A script compared the old and new text sentence by sentence, and each sentence that was not found again was checked for its fact. Identifiers, options and metric names were
compared with the sources. The figures and edge cases of the look-up pages were moved without a new check. `testing/check-links` checks links and anchors.
