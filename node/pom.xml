<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.phasegate</groupId>
    <artifactId>phasegate-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../pom.xml</relativePath>
  </parent>
  <artifactId>phasegate-node</artifactId>
  <description>Assembles a coordinator, table, queue or cache node from a cluster file.</description>

  <dependencies>
    <dependency>
      <groupId>io.phasegate</groupId>
      <artifactId>phasegate-coordinator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.phasegate</groupId>
      <artifactId>phasegate-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.phasegate</groupId>
      <artifactId>phasegate-store-table</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.phasegate</groupId>
      <artifactId>phasegate-store-queue</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.phasegate</groupId>
      <artifactId>phasegate-store-cache</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
    </dependency>
  </dependencies>
</project>
