# After the upgrade from 0.1.0, another or an empty database was used

Found by an independent tester (a model) of the area "operator". Cases: `upgrade-ignores-url-database`,
`upgrade-accepts-empty-database`.

**How it showed.** All rows were misses, and writes were acknowledged.

**Cause.** The driver ignores `dbname`, `host` and `port` outside the URL. A state of 0.1.0 has no layout, so each store
counted as newly added.

**Fix.** Those parameters stay in the URL. A state without a layout has every store. A recovered coordinator, which has
no completed state, expects a fence too.

**Cost.** A store that is added in the upgrade from 0.1.0 must be accepted as empty.

**Tests.** `DatabaseRecoveryTest.usesDatabaseOfUrlParameter`, `FenceSenderTest`.
