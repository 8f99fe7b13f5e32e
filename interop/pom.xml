<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cleave</groupId>
    <artifactId>cleave-checks</artifactId>
    <version>0.2.0</version>
    <relativePath>../checks</relativePath>
  </parent>
  <groupId>io.cleave.interop</groupId>
  <artifactId>interop</artifactId>
  <packaging>pom</packaging>
  <description>Other people's Java programs that the tests run. It is no part of the product.</description>

  <!-- A module for each, so that each runs with exactly the libraries that it was released with. -->
  <modules>
    <module>kafka</module>
    <module>spring</module>
    <module>streams</module>
    <module>connect</module>
  </modules>

  <!-- Only interop/accept runs it, so the build needn't fetch it. -->
  <profiles>
    <profile>
      <id>flink</id>
      <modules>
        <module>flink</module>
      </modules>
    </profile>
  </profiles>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <executions>
          <execution>
            <phase>compile</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <outputFile>target/classpath</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
