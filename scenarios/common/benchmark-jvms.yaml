# JVM options for scenarios that measure speed. Nearly every object dies with its request, so a
# young collection takes a few milliseconds. Heaps are mapped at start-up, with huge pages.
jvmOptions:
  - -Xmx1500m
  - -Xmn700m
  - -XX:InitialRAMPercentage=100
  - -XX:MetaspaceSize=256m
  - -XX:+AlwaysPreTouch
  - -XX:+UseTransparentHugePages
  - -XX:+UseParallelGC
  - -XX:ParallelGCThreads=4
  # Resizing the young generation would pause each new JVM for 60 ms (journal/cache-peak.md).
  - -XX:-UseAdaptiveSizePolicy
  - -XX:SurvivorRatio=16
  - -XX:InitialTenuringThreshold=1
  - -XX:MaxTenuringThreshold=1
  # Conversion and compilation yield to requests.
  - -Dphasegate.idleScheduling=true
  # A periodic safepoint would stop every thread until a descheduled one runs again.
  - -XX:+UnlockDiagnosticVMOptions
  - -XX:GuaranteedSafepointInterval=0
