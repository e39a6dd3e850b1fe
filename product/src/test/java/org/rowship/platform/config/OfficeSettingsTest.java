package org.rowship.platform.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.route.RouteDelays;

final class OfficeSettingsTest {
  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1:7481", "0.0.0.0:7481", "[::]:7481"})
  void refusesAListenAddressThatIncludesTheAdminAddress(String listen) {
    assertThatThrownBy(() -> createSettings(listen)).hasMessageContaining("have the same port");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.0.0.0:7480", "127.0.0.2:7481"})
  void acceptsAnotherPortOrHost(String listen) {
    assertThat(createSettings(listen).listen()).hasToString(listen);
  }

  private static OfficeSettings createSettings(String listen) {
    return new OfficeSettings(
        "depot",
        2,
        "postgresql://localhost/app",
        HostAndPort.fromString(listen),
        HostAndPort.fromString("127.0.0.1:7481"),
        null,
        null,
        null,
        RouteDelays.DEFAULT);
  }
}
