package org.rowship.cluster.bench;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.rowship.platform.database.SqlTemplate;

/**
 * A definition of the table {@code shipment}, and the edits of a backlog. Except with short rows, a
 * backlog is 60% scattered updates of an indexed column, 20% inserts and 20% scattered deletes.
 */
public enum Workload {
  /**
   * Rows of about 280 bytes with three indexes. Each later workload but the next two adds one
   * feature.
   */
  HEAVY(""),
  /** Rows of about 130 bytes with two indexes, and only updates of unindexed columns. */
  LIGHT(""),

  /** The rows of {@link #LIGHT} with three indexes, and only updates of an indexed column. */
  NARROW(""),
  /** Rows of 1 kB, whose long column each update replaces. */
  WIDE(""),
  UNIQUE("CREATE UNIQUE INDEX ON shipment (tracking_code);"),
  FOREIGN_KEY("ALTER TABLE shipment ADD FOREIGN KEY (customer_id) REFERENCES customer;"),
  PARTITIONS(
      """
      DO $$ BEGIN FOR n IN 0..3 LOOP
        EXECUTE format('CREATE TABLE shipment_%s PARTITION OF shipment FOR VALUES WITH (MODULUS 4, REMAINDER %1$s)', n);
      END LOOP; END $$;
      """),
  /** A replica trigger records each change. */
  AUDIT(createAuditTrigger("shipment")),
  /** Each transaction also updates a random customer, and both tables have a replica trigger. */
  TWO_AUDITS(createAuditTrigger("shipment") + createAuditTrigger("customer")),
  /** Each transaction also updates one row of {@code rate}. */
  HOT_ROW(""),
  /** Like {@link #HOT_ROW}, with replica triggers on both tables. */
  HOT_ROW_AUDIT(createAuditTrigger("shipment") + createAuditTrigger("rate")),
  UUID_KEY(""),
  /** The rows need edit tokens. */
  PROTECTED(""),

  /** Each depot holds only the shipments from and to its site. The table has five indexes. */
  SCOPED(
      """
      ALTER TABLE shipment DROP CONSTRAINT shipment_pkey, ADD PRIMARY KEY (id, origin_depot, destination_depot);
      CREATE UNIQUE INDEX ON shipment (id);
      CREATE INDEX ON shipment (origin_depot);
      """),

  /**
   * Shipments of about 500 bytes with jsonb and foreign keys. Each is updated twice, mostly in a
   * few short columns, and scanned twice. Each transaction also updates two of its office's busy
   * rows.
   */
  REALISTIC(SqlTemplate.render("realistic_schema.sql", Map.of()));

  private final String extraSchema;

  Workload(String extraSchema) {
    this.extraSchema = extraSchema;
  }

  /** Returns the name on the command line. */
  @Override
  @JsonValue
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /**
   * Returns whether depots can write it beside live traffic. Otherwise only the head office can.
   */
  public boolean supportsScenario() {
    return !hasHotRow() && this != TWO_AUDITS && this != UUID_KEY && this != PROTECTED;
  }

  /** Returns how many of a backlog's changes are deletes. As many are inserts. */
  int computeDeleteCount(int changeCount) {
    return hasShortRows() ? 0 : changeCount / 5;
  }

  List<String> getTableNames() {
    List<String> names =
        Lists.newArrayList(
            "shipment", "customer", "rate", "parcel", "probe", "marker", "heartbeat");
    if (this == REALISTIC) {
      names.addAll(List.of("vehicle", "depot_summary", "scan"));
    }
    return names;
  }

  /**
   * Returns the changes of all tables in a backlog that changes {@code shipmentCount} shipments.
   */
  long countChanges(int shipmentCount, int updateCount, int transactionRowCount) {
    return this == REALISTIC
        ? shipmentCount
            + 3L * updateCount
            + 2L * IntMath.divide(shipmentCount, transactionRowCount, RoundingMode.CEILING)
        : shipmentCount;
  }

  /** Returns the script of one connection's share of a backlog. */
  String renderBacklog(Map<String, ?> shareVariables) {
    Map<String, Object> variables = new HashMap<>(shareVariables);
    variables.put(
        "extra_changes",
        this == REALISTIC ? SqlTemplate.render("realistic_changes.sql", variables) : "");
    return renderScript("freight_backlog.sql", variables);
  }

  /** Returns the script {@code name} with this workload's variables and {@code extraVariables}. */
  String renderScript(String name, Map<String, ?> extraVariables) {
    Map<String, Object> variables = new HashMap<>(extraVariables);
    variables.put("key_type", this == UUID_KEY ? "uuid" : "bigint");
    variables.put("key", this == UUID_KEY ? "md5(n::text)::uuid" : "n");
    variables.put("partitioning", this == PARTITIONS ? "PARTITION BY HASH (id)" : "");
    variables.put(
        "extra_schema",
        this == LIGHT
            ? ""
            : "CREATE INDEX ON shipment (destination_depot, status);\n" + extraSchema);
    variables.put(
        "extra_seed", this == REALISTIC ? SqlTemplate.render("realistic_seed.sql", Map.of()) : "");
    variables.put(
        "note",
        hasShortRows() || this == REALISTIC
            ? "'dock ' || n % 97"
            : createRandomText(this == WIDE ? 28 : 4));
    variables.put(
        "assignments",
        (this == REALISTIC ? "" : ", price = random() * 3000")
            + (this == LIGHT || this == REALISTIC || this == SCOPED
                ? ""
                : ", destination_depot = (destination_depot + 1) % 40")
            + (this == WIDE ? ", note = " + variables.get("note") : ""));
    variables.put("has_hot_row", hasHotRow());
    variables.put("updates_customer", this == TWO_AUDITS);
    return SqlTemplate.render(name, variables);
  }

  private boolean hasShortRows() {
    return this == LIGHT || this == NARROW;
  }

  private boolean hasHotRow() {
    return this == HOT_ROW || this == HOT_ROW_AUDIT;
  }

  /** Returns SQL for {@code wordCount} times 32 random hexadecimal digits. */
  private static String createRandomText(int wordCount) {
    return "concat("
        + String.join(
            ", ", Collections.nCopies(wordCount / 4, "encode(sha512(float8send(random())), 'hex')"))
        + ")";
  }

  private static String createAuditTrigger(String table) {
    return """
        CREATE TRIGGER record_change AFTER INSERT OR UPDATE OR DELETE ON %1$s FOR EACH ROW EXECUTE FUNCTION record_change();
        ALTER TABLE %1$s ENABLE REPLICA TRIGGER record_change;
        """
        .formatted(table);
  }
}
