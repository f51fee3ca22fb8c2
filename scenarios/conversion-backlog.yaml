# The cost of converting queued messages. Handling them afterwards takes most of the run.
extends: [common/conversion-variant.yaml]

variables:
  recordCount: 1500000
  formats: [order]
  datasets: [orders]

data:
  records: {listings: 0, orders: $recordCount}
