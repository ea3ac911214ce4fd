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

  <artifactId>fabricwise-dist</artifactId>
  <packaging>pom</packaging>
  <description>Builds target/fabricwise-VERSION.tar.gz, which runs without the sources.</description>

  <properties>
    <repository>${project.build.directory}/maven</repository>
    <!-- A module's build folder: target, or target/quick. -->
    <built>target</built>
  </properties>

  <dependencies>
    <!-- Only so that it is built first. The archive takes the jars that it gathers for the launcher. -->
    <dependency>
      <groupId>io.fabricwise</groupId>
      <artifactId>fabricwise-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- Lays the agent out as a Maven repository. Deploying would also write to the builder's own. -->
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <macrodef name="publish">
                  <attribute name="file"/>
                  <attribute name="module"/>
                  <attribute name="suffix"/>
                  <sequential>
                    <copy file="../@{file}"
                          tofile="${repository}/io/fabricwise/fabricwise-@{module}/${project.version}/fabricwise-@{module}-${project.version}@{suffix}"/>
                  </sequential>
                </macrodef>
                <macrodef name="library">
                  <attribute name="module"/>
                  <sequential>
                    <publish module="@{module}" suffix=".pom" file="@{module}/pom.xml"/>
                    <publish module="@{module}" suffix=".jar" file="@{module}/${built}/fabricwise-@{module}-${project.version}.jar"/>
                  </sequential>
                </macrodef>
                <delete dir="${repository}"/>
                <publish module="parent" suffix=".pom" file="pom.xml"/>
                <library module="model"/>
                <library module="client"/>
                <library module="agent"/>
                <publish module="agent" suffix="-javadoc.jar" file="agent/${built}/fabricwise-agent-${project.version}-javadoc.jar"/>
                <checksum algorithm="SHA-1" fileext=".sha1">
                  <fileset dir="${repository}"/>
                </checksum>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.7.1</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <descriptors>
                <descriptor>src/archive.xml</descriptor>
              </descriptors>
              <finalName>fabricwise-${project.version}</finalName>
              <outputDirectory>${project.basedir}/../target</outputDirectory>
              <appendAssemblyId>false</appendAssemblyId>
              <attach>false</attach>
              <tarLongFileMode>posix</tarLongFileMode>
              <!-- Else root would unpack it as whichever user has the builder's number. -->
              <overrideUid>0</overrideUid>
              <overrideGid>0</overrideGid>
              <overrideUserName>root</overrideUserName>
              <overrideGroupName>root</overrideGroupName>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>quick</id>
      <activation>
        <property>
          <name>quick</name>
        </property>
      </activation>
      <properties>
        <built>target/quick</built>
      </properties>
    </profile>
  </profiles>
</project>
