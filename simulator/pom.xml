<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.fabricwise</groupId>
    <artifactId>fabricwise-parent</artifactId>
    <version>0.2.1-dev</version>
  </parent>

  <artifactId>fabricwise-simulator</artifactId>
  <description>Simulated switches, controller apps and traffic, with scenarios and the promise checker.</description>

  <properties>
    <!-- Surveys run eight incidents at a time. One for each of 32 cores would fill the heap. -->
    <test.options>-Djava.util.concurrent.ForkJoinPool.common.parallelism=7</test.options>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-model</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-agent</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-rules</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-diagnosis</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-recorder</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-fuzz</artifactId>
    </dependency>
  </dependencies>
</project>
