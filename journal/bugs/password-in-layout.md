# A password was printed and stored

- **Found by** an independent tester (a model), area "operator". Case: `password-in-layout-error`.
- **Symptom.** `HOST:PORT,password=SECRET` as a Redis server appeared in errors, logs, `identity.json` and `status`.
- **Cause.** The layout removed credentials by pattern from text that was not a URI. A built-in cache printed all its options.
- **Fix.** The layout takes the address only from a well-formed URI (`ServerUris`), and the adapter refuses every other text.
  The cache's error names no value. Valid URIs keep their layout.
- **Remains.** A password that 0.2.0 has stored in this way stays in its files; change it.
- **Test.** `SecretLayoutTest.omitsPasswordFromLayout`.
