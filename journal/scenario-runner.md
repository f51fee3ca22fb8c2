# The scenario runner

## One timeline language

Twelve scenarios differ in the order of rollouts, commands and faults, and users bring their own. A Java class
per scenario would have been shorter at first, but not usable with a user's jars. So there are about 30 generic
actions. Random faults are `choose` inside `during`, not a second fault injector. The first drafts of the small
variants would have copied each timeline; `extends` and `variables` make them run the same one.

## Partitions

A TCP proxy answers probes itself, so packets must really be dropped. Named namespaces (`ip netns add`) on a
bridge change the host's network and survive a killed runner. Instead the runner starts itself again under
`unshare --net` and becomes the router of one unnamed namespace per instance. All rules are in its forward chain,
so one `nft` transaction starts a partition atomically, and the kernel removes everything with the processes. A
holder process keeps an instance's address while it is killed, so its port refuses as on a real host.

Nothing could stop a change between expand and switch, so no partition could begin there. The coordinator gained
`BEFORE_SWITCH` for this.

## Cleaning up

Children exit when their input ends, but a stopped process cannot. `setpriv --pdeathsig` is Linux-only and follows
the starting thread. A shell loop in its own process group therefore reads the list of live children, and at the
end of its input kills them and removes the directory. Normal exit, SIGINT and SIGKILL all take this path.

## Memory limits

A cgroup needs privileges that users rarely have. The runner samples the proportional set size and fails the run
above the limit. That does not limit the page cache.

## The collector

ZGC is the default for its short pauses. That is reasoned, not measured: one comparison with G1 ran at a load average
of 150, where neither finished in 200 s. What the runs did show:

- ZGC on Java 17 commits all of `-Xmx`, as shared memory. The first full `marketplace` run had about 75 GB of generous
  heaps, and the kernel killed a cache node for lack of memory. Heaps are now sized to the live data.
- Its resident set size counts the heap three times: 23 GB for a 10 GB heap.
- The fault scenarios need no short pauses, so they use G1, and the small variants the serial collector.

## What the first runs found

- Puts to a hot row never recovered from a backlog (client-hot-keys.md).
- Sets of a hot cache key had a p99 of 6 to 11 s at 2,500 sets a second.
- A cache-only read returned a miss when one replica lagged and another timed out.
- The backfill budget stays at its minimum when something other than the backfill raises latency (baseline.md).
- A failed run reported its own operations in progress as errors. Its end is now logged as a kill.
