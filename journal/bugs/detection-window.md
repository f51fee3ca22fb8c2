# A step could be decided up to 1 s into a partition (shortened)

- **Found by** a review of the documents (K13).
- **Cause.** A decision accepted link checks of up to 900 ms. A stage that had waited, as for a slow process, ended on checks from before a partition.
- **Fix.** Once a stage's work is done, the leader issues one more check and waits for it. A stage of under 100 ms accepts a check of that age instead.
  A paused member still counts by its latest probe, which is repeated every 180 ms.
- **Failed attempts.** A new check after every stage took a switch from three pushes to each session to nine. A new probe of each paused member
  delayed every commit in a fleet where some process is always paused.
- **Cost.** One round trip to every member at the end of each stage of over 100 ms, and about 400 ms if a member pauses just then. Not measured on a real fleet.
- **Test.** `DetectionWindowTest.decidesNothingRightAfterLinkFails`, for each decision and kind of link.
  `VerdictTest.linkThatFailsWhileExpandAwaitsAdoptionBlocksSwitch` had expected the expand to complete behind a failed link, and now expects that to block too.
- **The mutation test.** The final check hides a missing expiry of evidence in nearly every random run, and at last `SafeguardTest` found no violation in 1,000 seeds.
  It now removes both, and finds one at seed 10. In `DetectionWindowTest`, `decidesNothingOnLateReportOfFinalCheck` and `decidesNothingOnProbeFromBeforePartition`
  fail if only the expiry is removed. Both follow a review by another model. No test covers the expiry of the leader's own polls of external servers.

## What no protocol avoids

A decision depends only on the messages that the leader has received. Take a run that decides at time T, and cut a link just after the last
message on it that the decision depends on. The leader receives the same messages, and decides at T, in a partition. So a protocol that ever advances
has a window from its fastest member's last answer to its slowest member's. Here that is at most 900 ms
(`decidesOnlyWithinTheWindowAfterLinkFailsBehindItsLastReport`).

The effect is that of a partition that begins just after the decision: every member has confirmed, the stores enforce the fence, and the next decision is blocked.
