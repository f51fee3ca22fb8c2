# Checks before a release

## Finding the formats of a jar

A jar can hold several definitions of one format: the marketplace's `v1-v2` builds `listing[1, 2]` from a static
`listing[1]`. Scanning all classes would run every initializer and have to guess. A service interface would add an API
and a file to each application. We read the static fields of the classes that the manifest names, and refuse two
definitions. Nothing checks that the application registers the same formats; admission remains the safeguard.

## The dry run

`plan` uses the backfill's scan with no session, so it cannot hold a change or be remembered as a build. On a heavily
loaded machine it checked 300,000 listings from version 1 to 3 in 33 s, found the lossy `seller.fax`, and reported 14.9%
growth with residuals and 1.6% after the contract. Its default duration assumes its own rate. That has not been compared
with an unthrottled backfill, whose rate depends on workers and foreground load; `--rate` takes a known one.

## The test kit's oracle

The first oracle required only that the last writer reads its own value. It accepted a merge function that discards the
old build's edits: the library kept the edit as a residual of the old version, so the old build still read it while the
new build did not. The kit now also converts the new build's value down without residuals and compares the result.
