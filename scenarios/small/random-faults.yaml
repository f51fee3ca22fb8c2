extends: [../random-faults.yaml, ../common/two-cores.yaml]

variables:
  rollbackCount: 1

expectedMinimums:
  faultCount: 2
