package org.rowship.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.platform.database.WireType;

class ColumnNamesTest {
  /** One column with the text "a". */
  private static final byte[] IMAGE =
      ByteBuffer.allocate(13)
          .putInt(1)
          .putInt(WireType.BYTEA.getOid())
          .putInt(1)
          .put((byte) 'a')
          .array();

  private static final List<Change> CHANGES =
      List.of(Change.ofKey(new RowKey(7, IMAGE), 8).withValues(8, IMAGE));

  @Test
  void numbersTheColumnsOfAPeerThatNamesNone() {
    DiscardedColumns columns = ColumnNames.UNKNOWN.describeChanges(CHANGES);
    assertThat(columns.tableName()).isEqualTo("table ID 7");
    assertThat(columns.keyColumns()).extracting(Column::name).containsExactly("key_1");
    assertThat(columns.valueColumns()).extracting(Column::name).containsExactly("column_1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "_origin", "a\0b"})
  void replacesInvalidNames(String keyName) {
    DiscardedColumns columns =
        new ColumnNames("migration:a.b", List.of(keyName), List.of("body"), Set.of())
            .describeChanges(CHANGES);
    assertThat(columns.tableName()).isEqualTo("table ID 7");
    assertThat(columns.keyColumns()).extracting(Column::name).containsExactly("key_1");
    assertThat(columns.valueColumns()).extracting(Column::name).containsExactly("body");
  }
}
