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

  <artifactId>fabricwise-page</artifactId>
  <description>The on-call page. Its libraries and bundler come through Maven, so building it needs no Node.js.</description>

  <properties>
    <!-- package.json names the same versions, for their types. -->
    <preact.version>10.26.4</preact.version>
    <uplot.version>1.6.30</uplot.version>
    <esbuild.version>0.25.10</esbuild.version>
    <unpacked>${project.build.directory}/unpacked</unpacked>
    <webjars>${unpacked}/META-INF/resources/webjars</webjars>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.webjars.npm</groupId>
      <artifactId>preact</artifactId>
      <version>${preact.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.webjars.npm</groupId>
      <artifactId>uplot</artifactId>
      <version>${uplot.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>generate-resources</phase>
            <goals>
              <goal>unpack-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>provided</includeScope>
              <includes>META-INF/resources/**</includes>
              <outputDirectory>${unpacked}</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <phase>process-resources</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target if="esbuild">
                <property name="out" value="${project.build.outputDirectory}/io/fabricwise/page"/>
                <chmod dir="${unpacked}" includes="**/bin/esbuild" perm="u+x"/>
                <exec executable="${esbuild}" failonerror="true">
                  <arg value="page=src/main/ts/main.tsx"/>
                  <arg value="report=src/main/ts/report.tsx"/>
                  <arg line="--bundle --minify --format=esm --target=es2022 --log-level=warning"/>
                  <arg value="--alias:preact=${webjars}/preact/${preact.version}"/>
                  <arg value="--alias:uplot=${webjars}/uplot/${uplot.version}"/>
                  <arg value="--outdir=${out}"/>
                </exec>
                <copy todir="${out}">
                  <fileset dir="src/main/ts" includes="*.html"/>
                </copy>
                <concat destfile="${out}/LICENSES">
                  <fileset dir="${webjars}" includes="*/*/LICENSE"/>
                </concat>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <!-- Elsewhere, pass -Desbuild=PATH. Without it everything but the page is built. -->
      <id>esbuild-linux-x64</id>
      <activation>
        <os>
          <name>Linux</name>
          <arch>amd64</arch>
        </os>
      </activation>
      <properties>
        <esbuild>${unpacked}/META-INF/resources/_static/linux-x64/${esbuild.version}/bin/esbuild</esbuild>
      </properties>
      <dependencies>
        <dependency>
          <groupId>org.mvnpm.at.esbuild</groupId>
          <artifactId>linux-x64</artifactId>
          <version>${esbuild.version}</version>
          <scope>provided</scope>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
