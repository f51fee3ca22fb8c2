# The footprint scenario with ten times the rows.
extends: [footprint.yaml]

data:
  records: {listings: 10000000}
