extends: [../membership-churn.yaml, ../common/two-cores.yaml]

fleet:
  churning: {processes: 1, sessionsPerProcess: 50, churnPerSecond: 5}
  crashing: {processes: 1}
  old: {processes: 1}

expectedMinimums:
  sessionCount: 50
  faultCount: 1
