# The cost of a change that drops a field, so that every converted row gets a residual.
extends: [common/conversion-variant.yaml]

variables:
  recordCount: 6000000
  oldRelease: v2
  changeRelease: v2-v3
  newRelease: v3
  newVersion: 3
