# A proto2 extension read as its default, and its edit was lost

Found by an independent tester (a model), area "clients": `protobuf-extension-edit-lost`.

A read returns an extension as an unknown field. After `setExtension`, the message had both, and Protobuf writes unknown fields last, so every parser got the old value.
`ProtobufCodec` now omits the unknown copy of a scalar. A message beside its copy is refused, since `setExtension` and `mergeFrom` give the same value.

**Failed attempts**, found by an independent tester (a model) of the fix. Omitting the copy of a message lost fields (`merged-extension-loses-fields`). Refusing every extension
broke the programs that parse their reads with a registry (`extension-write-refused`).

**`getExtension`.** The result of a read is parsed again with the extensions that the message's file and its imports declare, unless that would change the stored fields, as for a number that a former type held wider.
Parsing in the codec was rejected: the merge knows only declared fields, and a converter that copies field by field keeps an extension only while it is an unknown field.

**No fix is possible** for an extension in a file that imports the message's, without a registry from the application: a descriptor does not name those files, and their classes need not be loaded. That test is expected to fail.

**Cost.** A type with an extension range is rebuilt in each encoding, and a read of an extension parses three more times. **Test.** `ProtobufExtensionTest`.
