# The cost of converting rows with a median of 64 KiB, 2 GB in all.
extends: [common/conversion-variant.yaml]

variables:
  recordCount: 30000

data: {medianValueBytes: 65536, maxValueBytes: 65536}
