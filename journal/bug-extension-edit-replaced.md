# A proto2 extension read as its default, and its edit was lost

Found by an independent tester (a model), area "clients": `protobuf-extension-edit-lost`.

A read returns an extension as an unknown field. After `setExtension`, the message had both, and Protobuf writes unknown fields last, so every parser got the old value.
`ProtobufCodec` now omits the unknown copy of a scalar. A message beside its copy is refused, since `setExtension` and `mergeFrom` give the same value.

**Failed attempts**, found by an independent tester (a model) of the fix. Omitting the copy of a message lost fields (`merged-extension-loses-fields`). Refusing every extension
broke the programs that parse their reads with a registry (`extension-write-refused`).

**Still open.** Without that parse, `getExtension` returns the default; the test is expected to fail. Extensions are usually declared in files that the message's descriptor does not name,
so the codec needs a registry from the application, and the comparison and the merge know only declared fields.

**Cost.** A type with an extension range is rebuilt in each encoding. **Test.** `ProtobufExtensionTest`.
