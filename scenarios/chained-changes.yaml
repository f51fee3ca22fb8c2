# Version 3 starts while version 2 is still migrating. Listings are rows, cache entries and
# messages, and listing cards are cache entries derived from them. Reviews that the converter
# rejects block their own change and no other.
extends: [common/light-fleet.yaml]

variables:
  firstFormats: [listing, login, order, review]
  secondFormats: [listing, order]
  phaseDuration: 10s
  # Low enough that version 1 outlasts the rollout of version 3.
  throttledRecordsPerSecond: 1000

data:
  records: {listing-cards: 200000, submitted-listings: 50000, reviews: 200000}

fleet:
  web: {service: web}
  worker: {service: worker, backfillThreadsPerProcess: 2}
  search:
    service: search
    traffic:
      - {dataset: listing-cards, operation: cached_read, ratePerSecond: $readsPerSecond}
      - {dataset: submitted-listings, operation: enqueue, ratePerSecond: $messagesPerSecond}
      - {dataset: submitted-listings, operation: consume, ratePerSecond: $messagesPerSecond}

timeline:
  - load: {release: v1, threads: $bulkThreads}
  - deploy: {release: v1}
  - stage: baseline
  - sleep: $phaseDuration
  - stage: change

  # Writers switch only after the last of the three services has deployed.
  - start: {formats: $firstFormats, version: 2}
  - throttle: {formats: [listing], recordsPerSecond: $throttledRecordsPerSecond}
  - deploy: {targets: web, release: v1-v2, batchSize: 1}
  - deploy: {targets: worker, release: v1-v2}
  - expectPhase: {formats: $firstFormats, phase: pending, after: $phaseDuration}
  - deploy: {targets: search, release: v1-v2}
  - waitForPhase: {formats: $firstFormats, phase: migrating}

  - start: {formats: $secondFormats, version: 3}
  - throttle: {formats: [listing], recordsPerSecond: $throttledRecordsPerSecond}
  - deploy: {release: v1-v2-v3, batchSize: 2}
  - waitForPhase: {formats: $secondFormats, version: 3, phase: migrating}
  - expectPhase: {formats: [listing], version: 2, phase: migrating, after: $phaseDuration}
  - throttle: {formats: [listing], recordsPerSecond: 0}
  - waitForPhase: {formats: $formats, phase: migrated}

  - contract: {formats: $firstFormats}
  - waitForPhase: {formats: $formats, phase: stable}
  - expectRefused: v1-v2
  - expectPhase: {formats: [review], phase: migrating, after: $phaseDuration}
  - stage: verification
  - stop: applications
  - drain: {release: v3}
  # This release has the corrected converter, so it shows that the blocking reviews are intact.
  - verify: {release: v3, threads: $bulkThreads}

expectedMinimums:
  changes/3/convertedRecordCount: 199998
  changes/4/upgradeMillis: 1
