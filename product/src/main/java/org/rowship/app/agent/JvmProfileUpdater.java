package org.rowship.app.agent;

import org.jspecify.annotations.Nullable;
import org.rowship.core.topology.Topology;
import org.rowship.platform.config.JvmProfile;
import org.rowship.platform.config.OfficeDirectory;
import org.rowship.platform.config.StateFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the {@link JvmProfile} of the agent's next start as the network changes. */
final class JvmProfileUpdater {
  private static final Logger LOG = LoggerFactory.getLogger(JvmProfileUpdater.class);

  private final int officeId;
  private final StateFile<JvmProfile> file;
  private @Nullable Topology lastTopology;
  private @Nullable JvmProfile profile;

  JvmProfileUpdater(OfficeDirectory directory) {
    officeId = directory.getOfficeId();
    file = JvmProfile.openFile(directory.getPath());
    profile = file.read().orElse(null);
  }

  void updateProfile(Topology topology) {
    if (topology.equals(lastTopology)) {
      return;
    }
    lastTopology = topology;
    JvmProfile selected = JvmProfile.selectProfile(topology, officeId);
    if (selected != profile && selected == JvmProfile.HUB && selected.differsFromRunningProfile()) {
      LOG.info("this office has become a large hub; restart its agent to give it a larger heap");
    }
    profile = selected;
    file.write(selected);
  }
}
