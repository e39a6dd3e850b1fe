package org.rowship.storage.log;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.database.Sql;

/** The durable version vector in {@code rowship.knowledge}. */
public enum VersionVectorStore {
  /** Commits with the rows that it describes. */
  APPLIED("applied"),
  /** What the office knows and the log cannot replay. */
  LOG_START("floor");

  private final String kind;

  VersionVectorStore(String kind) {
    this.kind = kind;
  }

  public static byte[] encode(VersionVector versionVector) {
    return new Encoder().writeVersionVector(versionVector).toByteArray();
  }

  public static VersionVector decode(byte[] encoded) {
    return new Decoder(encoded).readVersionVector();
  }

  public void append(Connection connection, VersionVector addition) throws SQLException {
    if (!addition.isEmpty()) {
      Sql.update(connection, "INSERT INTO rowship.knowledge VALUES (?, ?)", kind, encode(addition));
    }
  }

  public VersionVector read(Connection connection) throws SQLException {
    return readUnion(connection, "SELECT encoded FROM rowship.knowledge WHERE kind = ?");
  }

  /**
   * Replaces the rows by their union, inside the caller's transaction. Large rows, which hold the
   * closed incarnations, are merged only with each other, and so rarely unless they hold closed
   * gaps.
   */
  public void compact(Connection connection) throws SQLException {
    for (String size : List.of("< 8192", ">= 8192")) {
      String rows = "FROM rowship.knowledge WHERE kind = ? AND length(encoded) " + size;
      if (Sql.queryBoolean(
          connection,
          "SELECT count(*) > 16 OR count(*) > 1 AND sum(length(encoded)) > 1e6 " + rows,
          kind)) {
        append(connection, readUnion(connection, "DELETE " + rows + " RETURNING encoded"));
      }
    }
  }

  private VersionVector readUnion(Connection connection, String sql) throws SQLException {
    VersionVector.Builder union = new VersionVector.Builder();
    Sql.forEachRow(connection, sql, row -> union.add(decode(row.getBytes(1))), kind);
    return union.build();
  }
}
