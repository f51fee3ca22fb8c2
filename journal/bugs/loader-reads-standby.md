# A `SqlCache` kept a value that its loader had read from a standby

- **Found by** a review of the documents (X18). It has no case.
- **Symptom.** Behind a routing pool, a lagging standby's replaced row stayed in the cache until the row's next change.
- **Cause.** The fill's token precedes the load, which shows that the value is current only if the load reads the primary.
- **Fix.** The wrapper learns with each connection's lease whether its server is a standby. A fill is dropped if its thread has run a statement on one since the lookup.
- **Rejected.** The parameter `in_hot_standby`: a pooler can repeat its value from before a promotion. Filling only while every standby has replayed the primary's log: under writes that is
  rarely so, and the primary does not see a cascaded or disconnected standby.
- **No fix is possible for the rest.** A loader is an arbitrary function. If it uses a pool that is not wrapped, or another thread, the library sees only a value, as it would from the primary
  (`SqlWritersTest.cachesNoValueThatLoaderReadFromStandbyWithoutWrapper`, expected to fail).
- **Cost.** One map lookup in each statement.
- **Test.** `SqlWritersTest.cachesNoValueThatLoaderReadFromStandby`.
