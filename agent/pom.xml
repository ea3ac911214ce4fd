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

  <artifactId>fabricwise-agent</artifactId>
  <description>The library that a device links: capture, batching, retries and the spool.</description>

  <properties>
    <!-- Devices link this module, and may run an older Java than the recorders. -->
    <maven.compiler.release>17</maven.compiler.release>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-model</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-client</artifactId>
      <exclusions>
        <!-- Only issuing certificates needs it. It is provided below for the tests and the Javadoc. -->
        <exclusion>
          <groupId>org.bouncycastle</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-fuzz</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-javadoc-plugin</artifactId>
        <version>3.11.2</version>
        <executions>
          <execution>
            <goals>
              <goal>jar</goal>
            </goals>
            <configuration>
              <!-- The Javadoc is what a release promises: these types, less the members tagged @hidden. -->
              <sourcepath>src/main/java:../model/src/main/java</sourcepath>
              <sourceFileIncludes>
                <include>%regex[.*/agent/(package-info|Agent|AgentOptions|AgentStats|Device|Readout|RefusedException|WhenFull).java]</include>
                <include>%regex[.*/model/(package-info|BadInputException|Cause|Checks|Prefix|RecordId|Relations|Shape|Source|Times|Tuple|Value).java]</include>
                <include>%regex[.*/packet/(package-info|Counts|Flow|FlowView|Header|Hop|NumberedName|Outcome|RackPair|Train).java]</include>
              </sourceFileIncludes>
              <detectOfflineLinks>false</detectOfflineLinks>
              <quiet>true</quiet>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
