# The cost of converting Protobuf rows.
extends: [common/conversion-variant.yaml]

variables:
  recordCount: 6000000
  oldRelease: protobuf-v1
  changeRelease: protobuf-v1-v2
  newRelease: protobuf-v2
