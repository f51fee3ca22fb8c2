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
  - -XX:InitialTenuringThreshold=1
  - -XX:MaxTenuringThreshold=1
  # Conversion yields to requests. On a saturated core it would starve.
  - -XX:ThreadPriorityPolicy=1
  - -XX:JavaPriority1_To_OSPriority=19
  - -XX:CompilerThreadPriority=5
