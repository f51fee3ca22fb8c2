# New messages seemed lost beside `remove messages`

An independent tester's (a model's) case `remove-messages-discards-new-release` had failed once, on a saturated machine: none of 100 new messages was handled within 30 s. It was never traced.

**No loss.** The case enqueues 20,000 messages, and the guard stops their removal when the new release starts. The new messages are then behind the rest.
A copy of the case that waits longer and logs the order of handling ran three times on a saturated machine. Each time no new message was handled within 30 s, as in that failure.
All 100 were then handled, as numbers 17,353 to 17,452, after 44, 80 and 91 s (a rough local measurement).

So the case's 30 s depend on the consumer's rate. Nothing was changed. `DataCommandsTest.discardsNothingOfReleaseThatRanAfterCommandBegan` covers the [guard](discard-after-check.md).
