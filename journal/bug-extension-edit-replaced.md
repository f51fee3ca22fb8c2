# A proto2 extension read as its default, and its edit was lost

Found by an independent tester (a model), area "clients": `protobuf-extension-edit-lost`.

A read returns an extension as an unknown field. After `setExtension`, the message had both, and Protobuf writes unknown fields last, so every parser got the old value.
A write of a message with an extension is now refused, since it does not decode to the same value. A converter may still set one, because a change of 0.2.0 can have pinned it;
`ProtobufCodec` then omits the unknown copy of a scalar. Omitting that of a message lost the fields that a `mergeFrom` keeps (`merged-extension-loses-fields`).

**Rejected by reasoning.** Parsing with a registry needs every extension in advance, and the layout, the comparison and the merge know only declared fields.

**Cost.** A type with an extension range is rebuilt in each encoding. A program that sets extensions must parse the message again before it writes it. **Test.** `ProtobufExtensionTest`.
