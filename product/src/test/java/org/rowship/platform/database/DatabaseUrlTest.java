package org.rowship.platform.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class DatabaseUrlTest {
  @Test
  void libpqParametersBecomeDriverProperties() {
    DatabaseUrl url =
        DatabaseUrl.parse(
            "postgres://a%40b:p+%2F@db/x?host=::1&port=6&dbname=y&connect_timeout=2&target_session_attrs=standby&channel_binding=require&sslmode=require&sslcrl=file");
    assertThat(url.address()).isEqualTo("[::1]:6/y");
    assertThat(url.properties())
        .isEqualTo(
            Map.of(
                "user",
                "a@b",
                "password",
                "p+/",
                "connectTimeout",
                "2",
                "loginTimeout",
                "2",
                "targetServerType",
                "secondary",
                "channelBinding",
                "require",
                "sslmode",
                "require"));
  }

  @Test
  void anotherLoginKeepsTheOtherParameters() {
    assertThat(
            new Database("postgresql://db/x?user=root&sslmode=require&password=secret")
                .withLogin("agent", "key")
                .getUrl())
        .isEqualTo("postgresql://agent:key@db/x?sslmode=require");
  }

  @Test
  void unixSocketIsRefused() {
    assertThatThrownBy(() -> DatabaseUrl.parse("postgresql://db/x?host=/run/postgresql"))
        .hasMessageContaining("Unix socket");
  }
}
