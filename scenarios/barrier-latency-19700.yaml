# As barrier-latency-19000.yaml, with 19,700 sessions. The leader needs a limit of 21,000 open files.
extends: [barrier-latency-19000.yaml]

fleet:
  web: {sessionsPerProcess: 1970}

expectedMinimums:
  sessionCount: 19700
