# A codec with a nonce lost a hidden field of a JDK class

Found by an independent tester (a model), area "clients": `encrypted-codec-loses-jdk-field`.

A put of JPY was acknowledged and read as USD. Two encodings with a nonce counted as equal if their values had equal digests, and a digest
skips the private fields of the JDK, so all `Currency` values had one. Changing the digest would change registered converter identities.
So the values, or their decoded copies, must now also be structurally equal. The test kit skipped its check of the old build's writes
for such a codec, because it compared bytes; it now compares values.

**Cost.** Up to two more encodings and decodings for each comparison with a nonce. **Test.** `NonceCodecTest`, `FormatTesterTest`.
