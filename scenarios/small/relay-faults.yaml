extends: [../relay-faults.yaml, ../common/two-cores.yaml]
