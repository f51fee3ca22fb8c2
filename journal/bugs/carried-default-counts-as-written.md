# A put marked a derived field that it could not see as written

- **Found by** seed 71 of `RandomRunTest`, after unrelated commits had changed the seeds' runs. The code was that of 0.4.0.
- **Symptom.** With three versions, a row lost a field of version 1. A build of version 3 had put it, and then one with a corrected converter.
- **Cause.** The put kept a hidden field of version 2, whose value was the constant that `up` had derived. On its way down it recorded every such constant as written, as is right for the fields of its own type.
  The corrected converter therefore kept the former constant, and its `down` took the value for another's.
- **Fix.** A field that a put only carries over stays written or derived as it was, as in an update.
- **Rejected.** Never recording carried fields would let a correction change a value that a build of version 2 has written.
- **Cost.** With three versions, a put that keeps fields of the middle one may convert the former record down once more.
- **Failed attempt.** Taking every field of the residual for carried over. A reviewer (a model) read that this includes a field that the newest version sees in a lossy form, and has written. The next converter must also hide it.
- **Not covered.** By reading, the digest of hidden fields omits this mark, so among three overlapping writers a put can drop it. With four versions, a field that only the third carries into the second still counts as written.
- **Test.** `CarriedDefaultTest`.
