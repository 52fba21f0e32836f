<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.baton</groupId>
    <artifactId>baton</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>baton-api</artifactId>
  <description>What applications import, and its plain sequential meaning</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
</project>
