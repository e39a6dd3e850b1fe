package org.rowship.platform.database;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * The built-in types in whose binary format values travel. Their OIDs and formats are the same on
 * every server and depend on no setting. A value of any other type travels as UTF-8 {@link #TEXT}.
 */
public enum WireType {
  BOOL(16, 1000),
  BYTEA(17, 1001),
  INT8(20, 1016),
  INT2(21, 1005),
  INT4(23, 1007),
  TEXT(25, 1009),
  FLOAT4(700, 1021),
  FLOAT8(701, 1022),
  DATE(1082, 1182),
  TIME(1083, 1183),
  TIMESTAMP(1114, 1115),
  TIMESTAMPTZ(1184, 1185),
  INTERVAL(1186, 1187),
  NUMERIC(1700, 1231),
  UUID(2950, 2951);

  private final int oid;
  private final int arrayOid;
  private final String arrayName = "_" + getSqlName();

  WireType(int oid, int arrayOid) {
    this.oid = oid;
    this.arrayOid = arrayOid;
  }

  /** Returns the wire type of a column whose base type has {@code typeOid}. */
  public static WireType forTypeOid(long typeOid) {
    return Arrays.stream(values()).filter(type -> type.oid == typeOid).findFirst().orElse(TEXT);
  }

  static String getArrayOids() {
    return Arrays.stream(values())
        .map(type -> String.valueOf(type.arrayOid))
        .collect(Collectors.joining(","));
  }

  String getArrayName() {
    return arrayName;
  }

  public int getOid() {
    return oid;
  }

  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
