<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cleave</groupId>
    <artifactId>cleave-checks</artifactId>
    <version>0.2.0</version>
    <relativePath>../checks</relativePath>
  </parent>
  <groupId>io.cleave.comparison</groupId>
  <artifactId>comparison</artifactId>
  <packaging>pom</packaging>
  <description>Runs Cleave's main job against its peers. It is no part of the product.</description>

  <!-- A module for each peer, so that each runs with exactly the libraries that it was released with. -->
  <modules>
    <module>harness</module>
    <module>kafka-client</module>
    <module>cleave</module>
    <module>kafka</module>
    <module>pulsar</module>
  </modules>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.5.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.6.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <executions>
          <execution>
            <phase>package</phase>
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
