<?xml version="1.0" encoding="UTF-8"?>
<!-- Written by hand, which keeps Maven's plugin tools out of the first build of bin/baton. -->
<plugin>
  <name>Baton</name>
  <groupId>dev.baton</groupId>
  <artifactId>baton-maven-plugin</artifactId>
  <version>@project.version@</version>
  <goalPrefix>baton</goalPrefix>
  <mojos>
    <mojo>
      <goal>compile</goal>
      <description>Checks the application, and compiles it into a jar for Baton to run.</description>
      <phase>compile</phase>
      <implementation>baton.maven.CompileMojo</implementation>
      <language>java</language>
      <requiresDependencyResolution>runtime</requiresDependencyResolution>
      <requiresProject>true</requiresProject>
      <instantiationStrategy>per-lookup</instantiationStrategy>
      <threadSafe>true</threadSafe>
      <parameters>
        <parameter>
          <name>output</name>
          <type>java.io.File</type>
          <editable>true</editable>
          <description>Where to write the compiled jar.</description>
        </parameter>
        <parameter>
          <name>javaHome</name>
          <type>java.io.File</type>
          <editable>true</editable>
          <description>The JDK, 25 or later, to run the compiler on. By default one is looked for.</description>
        </parameter>
        <parameter>
          <name>skip</name>
          <type>boolean</type>
          <editable>true</editable>
          <description>Does nothing if true.</description>
        </parameter>
        <parameter>
          <name>classPath</name>
          <type>java.util.List</type>
          <editable>false</editable>
        </parameter>
        <parameter>
          <name>sourceRoots</name>
          <type>java.util.List</type>
          <editable>false</editable>
        </parameter>
      </parameters>
      <configuration>
        <output default-value="${project.build.directory}/${project.build.finalName}-baton.jar">${baton.output}</output>
        <javaHome>${baton.javaHome}</javaHome>
        <skip default-value="false">${baton.skip}</skip>
        <classPath default-value="${project.runtimeClasspathElements}"/>
        <sourceRoots default-value="${project.compileSourceRoots}"/>
      </configuration>
    </mojo>
    <mojo>
      <goal>jdk</goal>
      <description>Has javac and the tests run on JDK 25, which the testkit needs.</description>
      <phase>initialize</phase>
      <implementation>baton.maven.JdkMojo</implementation>
      <language>java</language>
      <requiresProject>true</requiresProject>
      <instantiationStrategy>per-lookup</instantiationStrategy>
      <threadSafe>true</threadSafe>
      <parameters>
        <parameter>
          <name>javaHome</name>
          <type>java.io.File</type>
          <editable>true</editable>
          <description>The JDK, 25 or later. By default one is looked for.</description>
        </parameter>
        <parameter>
          <name>properties</name>
          <type>java.util.Properties</type>
          <editable>false</editable>
        </parameter>
      </parameters>
      <configuration>
        <javaHome>${baton.javaHome}</javaHome>
        <properties default-value="${project.properties}"/>
      </configuration>
    </mojo>
  </mojos>
</plugin>
