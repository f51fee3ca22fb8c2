# Running one scenario on many machines

## Problem

The runner had to work on up to 1,000 machines with no remote control channel, and return under 50 KiB
from each.

## Decisions

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| How hosts stay in step | A barrier before each action. A host tells host 0 how many barriers it has reached | A fixed schedule from the start time. Load times turned out to vary by a factor of two, so it would have wasted minutes or overlapped actions |
| How hosts learn the phases | Host 0 polls status and includes the phases in its barrier responses | 1,000 pollers: a status costs time in proportion to the members |
| How histories are checked | Each application host owns a slice of the keys, so it checks alone and on one clock | Exchanging histories by key, which needs a bound on clock error. The cost is that no key is contended between hosts |
| Who injects machine faults | The infrastructure. The timeline waits until it observes the fault, so a counted fault did happen | Firewall rules set by the runner on real hosts |
| Verification of a billion rows | Every key that the traffic wrote, and one in 1,000 of the others | Every row: point reads would take longer than the conversion. A loss of a few untouched rows can go unseen |

A process counts as unhealthy from the moment the timeline begins to wait for its fault, which was up to
a minute before the fault in these runs.

## Mistakes

- The first fault run set the throttle before `rollback`, which resets it. The rollback ended before the
  machine was replaced, and the run failed its own expectation, with no violation. The second was spoiled
  by healing a partition too early. The third, with the same load, passed. `reports/machine-faults.json` is a
  repetition on 58447cb, which passed in its first run.
- `extends` merges maps, so overriding a variable that held an action produced two actions in one item.
  That cost two minutes of the 1,000-machine cluster. The build now loads those files.
