package org.rowship.platform.config;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Generates passwords and bearer tokens. */
public final class Secrets {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int BYTE_COUNT = 24;

  private Secrets() {}

  /** Returns 192 random bits in hexadecimal, which needs no escaping in a URL or in SQL. */
  public static String generateSecret() {
    byte[] bytes = new byte[BYTE_COUNT];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
