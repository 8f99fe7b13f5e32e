<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cleave</groupId>
    <artifactId>cleave</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>cleave-core</artifactId>
  <description>The ring, the table and the protocol's state machines, with no I/O.</description>

  <properties>
    <!-- The simulations use every core and mind no pause. -->
    <argLine>-XX:+UseParallelGC -XX:ParallelGCThreads=8 -XX:MaxNewSize=1g</argLine>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <version>3.10.3</version>
        <configuration>
          <protocVersion>${protobuf.version}</protocVersion>
          <sourceDirectories>
            <sourceDirectory>${project.basedir}/src/main/proto</sourceDirectory>
          </sourceDirectories>
          <ignoreProjectDependencies>true</ignoreProjectDependencies>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>generate</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <!-- Lends other modules' tests the simulator and ExplainFailures. The jar is made even when tests are skipped, or they wouldn't build. -->
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <skip>false</skip>
              <includes>
                <include>**/Examples.class</include>
                <include>**/FuzzTarget.class</include>
                <include>**/sim/*.class</include>
                <include>**/testlogs/*.class</include>
                <include>**/knownbugs/*.class</include>
                <include>META-INF/services/*</include>
                <include>junit-platform.properties</include>
              </includes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
