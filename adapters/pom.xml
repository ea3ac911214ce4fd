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

  <artifactId>fabricwise-adapters</artifactId>
  <description>Records real switches, routers and their configuration.</description>

  <properties>
    <forkCount>0.25C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-agent</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-rules</artifactId>
    </dependency>
    <dependency>
      <groupId>org.eclipse.jgit</groupId>
      <artifactId>org.eclipse.jgit</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-fuzz</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-diagnosis</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
