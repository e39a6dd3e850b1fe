<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.rowship</groupId>
    <artifactId>rowship-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>rowship-cluster</artifactId>
  <name>Rowship local cluster, demo and benchmark</name>

  <dependencies>
    <!-- bin/rowship puts both jars on the class path. -->
    <dependency>
      <groupId>org.rowship</groupId>
      <artifactId>rowship</artifactId>
      <version>${project.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.rowship</groupId>
      <artifactId>rowship</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
    <dependency>
      <groupId>org.flywaydb</groupId>
      <artifactId>flyway-database-postgresql</artifactId>
      <version>13.13.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.8.0</version>
        <configuration>
          <finalName>rowship-${project.version}</finalName>
          <outputDirectory>${distribution.directory}</outputDirectory>
          <appendAssemblyId>false</appendAssemblyId>
          <attach>false</attach>
          <tarLongFileMode>posix</tarLongFileMode>
          <overrideUid>0</overrideUid>
          <overrideGid>0</overrideGid>
          <overrideUserName>root</overrideUserName>
          <overrideGroupName>root</overrideGroupName>
          <descriptors>
            <descriptor>${root.directory}/packaging/assembly.xml</descriptor>
          </descriptors>
        </configuration>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
      <!-- The Debian package holds the tarball's contents in /usr/share/rowship. -->
      <plugin>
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
                <exec executable="sh" failonerror="true">
                  <arg value="-c"/>
                  <arg value="gzip -9nc '${root.directory}/packaging/changelog' > '${project.build.directory}/changelog.gz'"/>
                </exec>
                <exec executable="sh" failonerror="true">
                  <arg value="-c"/>
                  <arg value="gzip -9nc '${root.directory}/packaging/rowship.1' > '${project.build.directory}/rowship.1.gz'"/>
                </exec>
              </target>
            </configuration>
          </execution>
          <execution>
            <id>known-issues</id>
            <phase>verify</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <skip>${skipTests}</skip>
              <target>
                <property environment="env"/>
                <property name="env.ROWSHIP_PYTHON" value="/usr/bin/python3"/>
                <exec executable="${env.ROWSHIP_PYTHON}" dir="${root.directory}" failonerror="true">
                  <arg line="-B -m doctest known_issues/results.py"/>
                </exec>
                <exec executable="${env.ROWSHIP_PYTHON}" dir="${root.directory}" failonerror="true">
                  <arg line="-B -m known_issues"/>
                </exec>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <groupId>org.vafer</groupId>
        <artifactId>jdeb</artifactId>
        <version>1.15</version>
        <configuration>
          <controlDir>${root.directory}/packaging/debian</controlDir>
          <deb>${distribution.directory}/rowship_${project.version}_all.deb</deb>
          <attach>false</attach>
          <dataSet>
            <data>
              <type>archive</type>
              <src>${distribution.directory}/rowship-${project.version}.tar.gz</src>
              <mapper>
                <type>perm</type>
                <strip>1</strip>
                <prefix>/usr/share/rowship</prefix>
              </mapper>
            </data>
            <data>
              <type>file</type>
              <src>${root.directory}/packaging/rowship.service</src>
              <dst>/lib/systemd/system/rowship.service</dst>
            </data>
            <data>
              <type>file</type>
              <src>${root.directory}/packaging/completion.bash</src>
              <dst>/usr/share/bash-completion/completions/rowship</dst>
            </data>
            <data>
              <type>file</type>
              <src>${root.directory}/packaging/copyright</src>
              <dst>/usr/share/doc/rowship/copyright</dst>
            </data>
            <data>
              <type>file</type>
              <src>${root.directory}/packaging/rowship.path</src>
              <dst>/lib/systemd/system/rowship.path</dst>
            </data>
            <data>
              <type>file</type>
              <src>${root.directory}/packaging/lintian-overrides</src>
              <dst>/usr/share/lintian/overrides/rowship</dst>
            </data>
            <data>
              <type>file</type>
              <src>${project.build.directory}/changelog.gz</src>
              <dst>/usr/share/doc/rowship/changelog.gz</dst>
            </data>
            <data>
              <type>file</type>
              <src>${project.build.directory}/rowship.1.gz</src>
              <dst>/usr/share/man/man1/rowship.1.gz</dst>
            </data>
            <data>
              <type>link</type>
              <linkName>/usr/bin/rowship</linkName>
              <linkTarget>../share/rowship/bin/rowship</linkTarget>
              <symlink>true</symlink>
            </data>
          </dataSet>
        </configuration>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>jdeb</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
