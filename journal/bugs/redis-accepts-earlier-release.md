# Redis accepted a write of 0.1.0, and then ignored later writes

Found by an independent tester (a model) of the area "operator". Cases: `upgrade-paused-process-freezes-redis-entry`.

**How it showed.** Sets and deletes were acknowledged and had no effect.

**Cause.** The old function library still accepted the control hash, and its order, a time in microseconds, exceeded
every later reservation.

**Fix.** The epoch has moved to another field, and the old field holds a word. The scripts of 0.1.0 and 0.2.0 then
refuse every operation and fail on every fence. A reservation also exceeds the order of its slot, which repairs keys
that are frozen already.

**Cost.** One field read in each reservation.

**Tests.** `RedisCacheTest.keepsEntriesOfEarlierReleaseAndMakesItsEpochUnusable`.
