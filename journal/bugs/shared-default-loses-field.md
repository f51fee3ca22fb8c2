# The original of a shared default lost its hidden fields

Found by an independent tester (a model), area "clients": `shared-default-loses-hidden-field`.

If `up` reuses the billing address as the shipping address, the residual keeps the copy whole. The test for a copy was symmetric, so it also kept the billing address whole, and an edit of
its street discarded its hidden VAT ID. An object is now no copy if the samples show that a part of it survives the round trip. From such an object in a residual of 0.2.0, the merge restores the hidden parts.

**Test.** `SharedObjectTest`.
