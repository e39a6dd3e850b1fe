package org.rowship.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

class ErrorHandlerTest {
  @Test
  void explainsALostConnection() {
    assertThat(
            ErrorHandler.describeError(
                new SQLException("This connection has been closed.", "08003")))
        .startsWith("the connection to the database was lost (This connection has been closed.)")
        .endsWith("repeat it");
  }

  @Test
  void omitsTheStackOfAServerError() {
    PSQLException failure =
        new PSQLException(
            new ServerErrorMessage(
                "SERROR\0Mno such column\0Dit is generated\0Homit it\0WPL/pgSQL function f() line 12 at RAISE\0"));
    assertThat(failure.getMessage()).contains("PL/pgSQL");
    assertThat(ErrorHandler.describeError(failure))
        .isEqualTo("no such column; it is generated; omit it");
    assertThat(
            ErrorHandler.describeError(
                new IOException("cannot merge: " + failure.getMessage(), failure)))
        .isEqualTo("cannot merge: no such column; it is generated; omit it");
  }
}
