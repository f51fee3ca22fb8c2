# Without a locale, `phasegate sql` committed damaged text

- **Found by** an independent tester (a model), area "spring" and "operator". Cases: `sql-command-without-locale`,
  `sql-argument-corrupted-in-c-locale`.
- **Symptom.** `Café` was stored with two U+FFFD, and printed as `Caf?`.
- **Cause.** Java 17 decodes arguments by the locale, and uses ASCII if that is unset or not installed.
- **Fix.** The launcher then sets `LC_ALL=C.UTF-8`. The command refuses an argument with U+FFFD.
- **Cost.** One `locale` process for each command.
- **Test.** `LauncherLocaleTest`, `SqlWritersTest.commandRefusesRollbackAndUndecodedArgument`.
