# A role with explicit grants failed after the schema's upgrade

- **Found by** a review of the code (a model). It has no case.
- **Symptom.** A role that had been granted all tables of the schema `phasegate` under 0.2.0 lacked the tables that the upgrade adds, so its writes and its `pg_dump` failed with `42501`.
- **Cause.** `GRANT ON ALL TABLES` covers only the existing ones. The same held for functions where `PUBLIC` may execute none, and for the owner if another role ran the upgrade.
- **Fix.** In the upgrade's transaction, each new table gets the privileges of `phasegate.control`, each sequence those of `phasegate.revisions`, and each function those of `require_condition`.
  A role that may write `control` can already replace the fence, so it gains nothing.
- **Redis.** The scripts use no command or key beyond the ACL in the manual of 0.2.0.
- **Cost.** None.
- **Test.** `SchemaMigratorTest.extendsPrivilegesOfEarlierReleaseToNewObjects`.
