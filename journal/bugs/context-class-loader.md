# Commands ran a jar without its context class loader

Found by an independent tester (a model), area "procedures": `worker-converts-without-service-providers`,
`apply-registers-other-layout`, `worker-cannot-load-subtypes`.

**Symptom.** `worker` stored other values than the application computes, or quarantined healthy rows, and `apply` registered another layout.

**Cause.** `ServiceLoader` and Jackson use the thread's context class loader, which was the command's own.

**Fix.** `BuildJar` sets it from opening to closing. Every command that reads a jar starts its converter threads in between, and they inherit it.

**Cost.** None. **Test.** `BuildJarTest`.
