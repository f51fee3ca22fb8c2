<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.phasegate</groupId>
    <artifactId>phasegate-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../pom.xml</relativePath>
  </parent>
  <artifactId>phasegate-client</artifactId>
  <description>The library that applications depend on.</description>

  <dependencies>
    <!-- The version for an application that chooses none. -->
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java</artifactId>
    </dependency>
    <dependency>
      <groupId>io.phasegate</groupId>
      <artifactId>phasegate-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.phasegate</groupId>
      <artifactId>phasegate-membership</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.phasegate</groupId>
      <artifactId>phasegate-routing</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.phasegate</groupId>
      <artifactId>phasegate-store-driver</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.phasegate</groupId>
      <artifactId>phasegate-simulator-runtime</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- The tutorial's test compiles against this module's class path alone. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
