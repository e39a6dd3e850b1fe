package org.rowship.app.extension;

import java.util.ServiceLoader;
import org.rowship.platform.admin.AdminServer;
import org.rowship.platform.config.OfficeSettings;
import picocli.CommandLine;

/** What another module on the class path adds to the command line and the agent. */
public interface Extension {
  static Iterable<Extension> loadExtensions() {
    return ServiceLoader.load(Extension.class);
  }

  /** Adds subcommands to {@code root}, which already has those of the product. */
  void addCommands(CommandLine root);

  void registerEndpoints(AdminServer admin, OfficeSettings settings);
}
