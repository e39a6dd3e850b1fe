package org.rowship.platform.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.rowship.core.topology.FallbackRules;
import org.rowship.core.topology.Office;
import org.rowship.core.topology.Topology;

class JvmProfileTest {
  /** With 8 depots, the first hub has only five links, and four depots that can fail over to it. */
  @ParameterizedTest
  @CsvSource({"2, 4, STANDARD, STANDARD", "2, 8, STANDARD, HUB", "6, 243, HUB, HUB"})
  void selectsByTheLinksAndTheNetworkSize(
      int hubCount, int depotCount, JvmProfile headProfile, JvmProfile hubProfile) {
    List<Office> offices = new ArrayList<>(List.of(createOffice(1, Office.NONE)));
    for (int index = 0; index < hubCount + depotCount; index++) {
      offices.add(createOffice(2 + index, index < hubCount ? 1 : 2 + index % hubCount));
    }
    Topology topology = FallbackRules.addDefaults(new Topology(offices));
    assertThat(JvmProfile.selectProfile(topology, 1)).isEqualTo(headProfile);
    assertThat(JvmProfile.selectProfile(topology, 2)).isEqualTo(hubProfile);
    assertThat(JvmProfile.selectProfile(topology, offices.size())).isEqualTo(JvmProfile.STANDARD);
  }

  @ParameterizedTest
  @EnumSource
  void optionsFileNamesItsProfile(JvmProfile profile) throws IOException {
    assertThat(
            Resources.readLines(
                Resources.getResource(profile.getOptionsFileName()), StandardCharsets.UTF_8))
        .contains("-Drowship.jvmProfile=" + profile);
  }

  private static Office createOffice(int id, int parentId) {
    return new Office(id, "office-" + id, parentId, "host-" + id + ":7480", false);
  }
}
