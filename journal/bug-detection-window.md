# A step can be decided up to 1 s into a partition (open)

- **Found by** a review of the documents. Test: `DetectionWindowTest.decidesNothingRightAfterLinkFails`, expected to fail.
- **What no protocol avoids.** A decision depends only on the messages that the leader has received. Take a run that decides at time
  T, and cut a link just after the last message on it that the decision depends on. The leader receives the same messages, and
  decides at T, in a partition. So a protocol that ever advances has a window of at least the delay from that link to the leader.
- **What could be shortened.** The window is 900 ms of evidence and 100 ms of margin, not that delay. A bound of 500 ms would stall
  every step on links with a round trip above 300 ms, and under a leader that needs longer to read its fleet's reports. A new check
  before each decision would add a round trip to each of three stages of a step, and could not finish while any member is paused.
  Neither was built.
- **Effect.** The same as that of a partition that begins just after the decision: every member has confirmed after the proposal,
  and the stores enforce the fence. The next decision is blocked.
