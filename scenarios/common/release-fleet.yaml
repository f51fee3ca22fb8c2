# The services of release-week. Version 2 of `tasks` adds a job type that version 1 cannot represent.
extends: [light-fleet.yaml]

variables:
  shopDatasets: [listings, logins, orders, reviews, tasks]
  second: {name: v1-v2, parameters: {reviews: corrected}}
  third: {name: v1-v2-v3, parameters: {reviews: corrected}}

data:
  records: {reviews: 200000, tasks: 1000, submitted-listings: 5000}

fleet:
  web:
    service: web
    datasets: $shopDatasets
    traffic:
      - {dataset: listings, operation: cached_read, ratePerSecond: $readsPerSecond}
      - {dataset: listings, operation: table_read, ratePerSecond: $writesPerSecond}
      - {dataset: listings, operation: table_write, ratePerSecond: $writesPerSecond}
      - {dataset: listings, operation: table_delete, ratePerSecond: $deletesPerSecond}
      - {dataset: logins, operation: cache_read, ratePerSecond: $readsPerSecond}
      - {dataset: logins, operation: cache_write, ratePerSecond: $writesPerSecond}
      - {dataset: logins, operation: cache_delete, ratePerSecond: $deletesPerSecond}
      - {dataset: orders, operation: enqueue, ratePerSecond: $messagesPerSecond}
      - {dataset: tasks, operation: enqueue, ratePerSecond: $messagesPerSecond}
  worker:
    service: worker
    datasets: $shopDatasets
    traffic:
      - {dataset: orders, operation: consume, ratePerSecond: $messagesPerSecond}
      - {dataset: tasks, operation: consume, ratePerSecond: $messagesPerSecond}
  moderation:
    service: moderation
    datasets: [submitted-listings]
    traffic:
      - {dataset: submitted-listings, operation: enqueue, ratePerSecond: $messagesPerSecond}
      - {dataset: submitted-listings, operation: consume, ratePerSecond: $messagesPerSecond}
