# `backup-restore` for two cores.
extends: [backup-restore.yaml, common/two-cores.yaml]

variables:
  recordsPerSecond: 5
  baselineDuration: 1s
