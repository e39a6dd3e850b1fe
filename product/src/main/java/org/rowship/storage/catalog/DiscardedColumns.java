package org.rowship.storage.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rowship.core.version.VersionVector;

/**
 * What a migration discarded from one schema version, and the columns that decode its changes.
 *
 * @param droppedNames null if the migration removed the table or expired a partition
 * @param headVersionVector the changes that the head office had before the migration
 */
public record DiscardedColumns(
    int migrationVersion,
    String tableName,
    List<Column> keyColumns,
    List<Column> valueColumns,
    @Nullable List<String> droppedNames,
    VersionVector headVersionVector) {}
