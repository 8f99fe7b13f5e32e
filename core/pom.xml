<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cleave</groupId>
    <artifactId>cleave</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>cleave-core</artifactId>
  <description>The ring, the table and the protocol's state machines, with no I/O.</description>

  <build>
    <plugins>
      <plugin>
        <!-- Lends the server's tests one class. The jar is made even when tests are skipped, or the server wouldn't build. -->
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <skip>false</skip>
              <includes>
                <include>**/FuzzTarget.class</include>
              </includes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
