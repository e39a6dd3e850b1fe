package org.rowship.storage.catalog;

/** Generates the PL/pgSQL statements that append to the outbox. */
final class OutboxSql {
  /** See {@code rowship.is_marker_due}. */
  static final String APPEND_MARKER =
      "IF rowship.has_counter_block() THEN IF rowship.is_marker_due() THEN %s END IF; END IF;"
          .formatted(appendRow("VALUES (0, 0, 0, now(), 0, 0, 0, 0, 0, 0, '')"));

  private OutboxSql() {}

  /** Inserts the result of {@code query} into the table that {@code outbox_index} names. */
  static String appendRow(String query) {
    return """
        IF outbox_index = 0 THEN INSERT INTO rowship.outbox_0 %1$s;
        ELSIF outbox_index = 1 THEN INSERT INTO rowship.outbox_1 %1$s;
        ELSE INSERT INTO rowship.outbox_2 %1$s;
        END IF;"""
        .formatted(query);
  }

  /** Sets {@code row_count}. It is fastest if {@code query} has the outbox's exact column types. */
  static String appendChunks(String query) {
    return "OPEN changes NO SCROLL FOR %s;\nrow_count := rowship.append_chunks(changes, TG_RELID);"
        .formatted(query);
  }
}
