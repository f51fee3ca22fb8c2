# The switch delay with 19,000 sessions. The leader has a socket for each, and needs 1,000 more open
# files, so this is the most that a limit of 20,000 allows.
extends: [barrier-latency.yaml]

variables:
  changeCount: 30

# Each session takes two ephemeral ports, of which one network namespace has 28,232.
topology:
  network: namespaces

fleet:
  web: {processes: 10, sessionsPerProcess: 1900, sendingSessionsPerProcess: 21}

expectedMinimums:
  sessionCount: 19000
