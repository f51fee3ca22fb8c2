<?xml version="1.0" encoding="UTF-8"?>
<!-- Compiles each release on its own into target/releases/NAME.jar. Maven runs this file. -->
<project default="build-releases">
  <!-- Without this module's own classes, so that a release cannot use another release's. -->
  <path id="libraries">
    <difference>
      <path refid="maven.compile.classpath"/>
      <path location="target/classes"/>
    </difference>
  </path>

  <!-- javac gets only the entry class, and compiles the sources that it reaches. -->
  <macrodef name="release">
    <attribute name="name"/>
    <attribute name="class"/>
    <attribute name="sharedFormats" default=",io.phasegate.marketplace.Receipt"/>
    <sequential>
      <delete dir="target/release-classes/@{name}"/>
      <mkdir dir="target/release-classes/@{name}"/>
      <javac srcdir="src/main/java" includes="io/phasegate/marketplace/release/@{class}.java"
          sourcepath="src/main/java:target/generated-sources/protobuf" classpathref="libraries"
          destdir="target/release-classes/@{name}" release="${maven.compiler.release}"
          encoding="UTF-8" debug="true" includeantruntime="false">
        <compilerarg value="-proc:none"/>
      </javac>
      <jar destfile="target/releases/@{name}.jar" basedir="target/release-classes/@{name}">
        <manifest>
          <attribute name="Phasegate-Formats" value="io.phasegate.marketplace.release.@{class}@{sharedFormats}"/>
        </manifest>
        <service type="io.phasegate.harness.workload.Release"
            provider="io.phasegate.marketplace.release.@{class}"/>
      </jar>
    </sequential>
  </macrodef>

  <uptodate property="releases.current" targetfile="target/releases/.complete">
    <srcfiles dir="." includes="releases.xml, target/classes/**/*.class"/>
  </uptodate>

  <target name="build-releases" unless="releases.current">
    <delete dir="target/releases"/>
    <release name="v1" class="ReleaseV1"/>
    <release name="v1-v2" class="ReleaseV1V2"/>
    <release name="v2" class="ReleaseV2"/>
    <release name="v2-v3" class="ReleaseV2V3"/>
    <release name="v3" class="ReleaseV3"/>
    <release name="v1-v2-v3" class="ReleaseV1V2V3"/>
    <release name="protobuf-v1" class="ProtobufReleaseV1" sharedFormats=""/>
    <release name="protobuf-v1-v2" class="ProtobufReleaseV1V2" sharedFormats=""/>
    <release name="protobuf-v2" class="ProtobufReleaseV2" sharedFormats=""/>
    <release name="sequence" class="SequenceRelease" sharedFormats=""/>
    <touch file="target/releases/.complete"/>
  </target>
</project>
