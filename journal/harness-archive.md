# The harness outside the production archive

**Problem.** `cli` imported the scenario runner for `demo` and `scenario`. So the production archive had four harness jars, which kill processes
and filter packets, three libraries that only they use, the scenario files and ten example jars.

| Option | Result |
|---|---|
| Exclude the jars in the assembly only | `cli` would still import them, and `--help`, which loads every subcommand, would need the missing classes. Not built. |
| A second main class, which the launcher selects | `phasegate --help`, `help scenario` and the completion would lose both commands in a checkout. Not built. |
| A second archive with only the added files | Smaller, but a test machine would need two archives of the same version. Not built. |
| `testing/harness/cli` depends on `cli`, and adds its subcommands through a service | Chosen. The dependency points from tests to product, and every documented command line stays the same. |

The service is loaded only when the first argument names no built-in subcommand, so other commands start as before. Both archives come from one
assembly component. The gain is separation, not size: 152.7 MB against 154.5 MB, because most of it is native libraries.

One test of `cli` used Commons IO through the runner without declaring it. `ArchitectureTest` now checks the production class path.
