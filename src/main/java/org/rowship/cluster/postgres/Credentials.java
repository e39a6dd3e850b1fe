package org.rowship.cluster.postgres;

import java.security.SecureRandom;
import java.util.HexFormat;

/** The passwords of a cluster's superuser and of its application role. */
public record Credentials(String adminPassword, String applicationPassword) {
  static final String ADMIN_ROLE = "postgres";
  static final String APPLICATION_ROLE = "app";
  static final String DATABASE = "app";
  private static final SecureRandom RANDOM = new SecureRandom();

  public static Credentials generate() {
    return new Credentials(generatePassword(), generatePassword());
  }

  private static String generatePassword() {
    byte[] bytes = new byte[16];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
