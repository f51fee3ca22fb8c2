extends: [../chained-changes.yaml, ../common/two-cores.yaml]

variables:
  phaseDuration: 1s
  throttledRecordsPerSecond: 20

data:
  records: {listing-cards: 5000, submitted-listings: 500, reviews: 1000}

fleet:
  web: {processes: 2, warmup: 500ms}
  worker: {backfillThreadsPerProcess: 1}

expectedMinimums:
  changes/3/convertedRecordCount: 999
