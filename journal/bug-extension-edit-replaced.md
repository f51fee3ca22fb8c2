# The edit of a proto2 extension was replaced by its old value

A lead of an independent tester (a model), area "clients", reproduced in process.

A read returns an extension as an unknown field. After `setExtension`, the message had both, and Protobuf writes unknown fields last, so every parser got the old value.
`ProtobufCodec` now omits the unknown copy of a singular extension that is set. Refusing extensions would break programs that parse the read message with their registry.

**Cost.** A type with an extension range is rebuilt in each encoding. **Test.** `ProtobufExtensionTest`.
