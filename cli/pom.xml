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

  <artifactId>fabricwise-cli</artifactId>
  <description>The fabricwise command.</description>

  <properties>
    <forkCount>0.34C</forkCount>
    <!-- The longest tests, on real routers, then come first, and none runs alone at the end. -->
    <surefire.runOrder>reversealphabetical</surefire.runOrder>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-model</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-agent</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-rules</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-diagnosis</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-recorder</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-simulator</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-adapters</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-example</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-fuzz</artifactId>
    </dependency>
  </dependencies>

  <build>
    <finalName>fabricwise-cli</finalName>
    <plugins>
      <!-- The launcher runs target/lib/*, and takes this module's jar, written last, as the mark of a finished build. -->
      <plugin>
        <artifactId>maven-clean-plugin</artifactId>
        <executions>
          <execution>
            <!-- Deleting drops outdated jars, and leaves a running process the files that it has open. -->
            <id>empty-lib</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>clean</goal>
            </goals>
            <configuration>
              <excludeDefaultDirectories>true</excludeDefaultDirectories>
              <filesets>
                <fileset>
                  <directory>${project.basedir}/target/lib</directory>
                </fileset>
              </filesets>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>fill-lib</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.basedir}/target/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <outputDirectory>${project.basedir}/target/lib</outputDirectory>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
