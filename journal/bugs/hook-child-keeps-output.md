# A hook's child process stopped all hook calls

- **Found by** an independent tester (a model), area operator's tools. Case: `hook-child-stops-hook`.
- **Symptom.** After eight blocked calls the leader asked about nobody, and terminated members blocked every change.
- **Cause.** The answer was read to the end of a pipe that the child had inherited, with no timeout.
- **Fix.** After the program's exit, only the bytes that are in the pipe are read.
- **Cost.** None.
- **Test.** `OrchestratorHookTest.commandAnswersAlthoughItsChildKeepsTheOutputOpen`.
