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
</project>
