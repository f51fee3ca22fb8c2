# The barrier's critical path

## Problem

The switch delay spans two steps, and has a budget of 250 ms with 2,100 sessions that join and leave. Any polling
interval, or any work per heartbeat that grows with the fleet, would use it up.

## Decisions

**The state machine proposes.** The first design had the leader notice a met precondition and append a Propose entry.
The plan is a pure function of the replicated state, so every applied command now ends by proposing the next step if one
is ready. The entry that removes the last old process proposes the expand, and the entry that completes the expand
proposes the switch. The switch delay has five sequential log commits instead of seven. The separate entry was not built
or timed.

**Members are grouped by build.** A precondition looks at the few distinct builds, not at 20,000 sessions. A heartbeat is
a few hash lookups. Confirmations and adoptions are one-way messages, which halves their traffic.

**Unconfirmed operations share the rollback's path.** Registering a format or cache binding, or replacing a cache replica,
must work while a vanished machine blocks upgrades; a replacement is needed precisely then. They commit in the entry that
requests them, and a Complete entry says whether it includes the forward operations beneath. They wait 100 ms for
adoption instead of a session timeout: until their fence arrives, operations on the new format get `LAGGING`, whereas a
session that adopts late only retries once.

**A layout is pinned when its version becomes live.** Pinning at first registration would let a cancelled canary reserve
a version number for ever. Before expand, only running builds define the layout. A rollback frees a version that was
never the write version.

**A service is remembered by the last build to leave, and only while it has no process.** Remembering the last build to
register was rejected: after a cancelled canary it names the canary, and after an old process restarts late in a rollout
it would hold a change that nothing blocks.
