# A row could not be read after an edit, or not be rewritten in quarantine

Found by independent testers (models), areas "clients" and "client".

`merge-function-row-unreadable`: the argument `previous` of a merge function had every lost field, and its constructor rejected one beside the
old build's edit. The function was never called, and each read failed. Such fields are now found by bisection and omitted.

`put-cannot-rewrite-quarantined-row`: a put converts the stored row to keep its hidden fields, and `up` threw on that row. Ignoring the row
would lose the old version's fields at a rollback. So the put now converts its own value down, and restores in it each stored field that does
not affect `up`. A payload that does not decode is still refused, because its hidden fields are unknown.

**Cost.** None on other rows. **Test.** `EditMergeTest`.
