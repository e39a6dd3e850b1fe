package org.rowship.cluster.postgres;

import org.rowship.platform.config.Secrets;

/** The passwords of a cluster's superuser and of its application role. */
public record Credentials(String adminPassword, String applicationPassword) {
  static final String ADMIN_ROLE = "postgres";
  static final String APPLICATION_ROLE = "app";
  static final String DATABASE = "app";

  public static Credentials generate() {
    return new Credentials(Secrets.generateSecret(), Secrets.generateSecret());
  }
}
