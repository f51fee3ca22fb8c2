<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.phasegate</groupId>
  <artifactId>etcd-round-benchmark</artifactId>
  <version>0.5.0</version>
  <description>The class path of EtcdRoundBenchmark.java, which keeps gRPC out of the build.</description>

  <dependencies>
    <dependency>
      <groupId>io.etcd</groupId>
      <artifactId>jetcd-grpc</artifactId>
      <version>0.8.5</version>
    </dependency>
  </dependencies>
</project>
