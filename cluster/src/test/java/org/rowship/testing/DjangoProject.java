package org.rowship.testing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;

/**
 * A project with the application {@code yard}, which has the command {@code rowship_migrate}. It
 * uses the Django in {@code DJANGO_PATH}, or else the system's.
 */
public final class DjangoProject {
  private final TestCluster cluster;
  private final Path directory;

  /** {@code extraSettings} is Python code that ends {@code settings.py}. */
  public DjangoProject(TestCluster cluster, Path directory, String extraSettings)
      throws IOException {
    this.cluster = cluster;
    this.directory = directory;
    writeFile(
        "settings.py",
        """
        import os, urllib.parse
        url = urllib.parse.urlparse(os.environ['DATABASE_URL'])
        DATABASES = {'default': {'ENGINE': 'django.db.backends.postgresql', 'NAME': url.path[1:],
            'USER': url.username, 'PASSWORD': url.password, 'HOST': url.hostname, 'PORT': url.port}}
        INSTALLED_APPS = ['yard']
        DEFAULT_AUTO_FIELD = 'django.db.models.BigAutoField'
        SECRET_KEY = 'test'
        """
            + extraSettings);
    writeFile("yard/migrations/__init__.py", "");
    writeFile(
        "yard/management/commands/rowship_migrate.py",
        Files.readString(Path.of("examples/django/rowship_migrate.py")));
    String command = String.join("' '", CommandResult.createRowshipBuilder().command());
    Files.setPosixFilePermissions(
        writeFile("bin/rowship", "#!/bin/sh\nexec '" + command + "' \"$@\"\n"),
        PosixFilePermissions.fromString("rwx------"));
  }

  public CommandResult runCommand(String office, String... arguments) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            System.getenv().getOrDefault("ROWSHIP_PYTHON", "/usr/bin/python3"), "-m", "django");
    builder.command().addAll(List.of(arguments));
    builder
        .environment()
        .putAll(
            Map.of(
                "PYTHONPATH",
                directory + ":" + System.getenv().getOrDefault("DJANGO_PATH", ""),
                "DJANGO_SETTINGS_MODULE",
                "settings",
                "DATABASE_URL",
                cluster.getOffice(office).getServer().getApplicationUrl(),
                "ROWSHIP_DIRECTORY",
                cluster.getDirectory().toString(),
                "PATH",
                directory.resolve("bin") + ":" + System.getenv("PATH")));
    return CommandResult.runProcess(builder);
  }

  public Path writeFile(String name, String text) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }
}
