"""Bulk statements on the rows that one stream owns, with a model that predicts their effect."""

import io
import random
import time
from typing import NamedTuple

from psycopg2.extensions import AsIs

from .schema import CELL_TABLES
from .stream import ISOLATION_LEVELS, Stream

IN_RANGE = "stream_id = %(stream_id)s AND cell_index >= %(start)s AND cell_index < %(stop)s"
SERIES = "generate_series(%(start)s, %(stop)s - 1)"
INSERT = "INSERT INTO %(table)s (stream_id, cell_index, value)"
INSERT_RANGE = f"{INSERT} SELECT %(stream_id)s, {SERIES}, %(amount)s"
STATEMENTS = {
    "insert": f"{INSERT_RANGE} ON CONFLICT DO NOTHING",
    "upsert": f"{INSERT_RANGE} ON CONFLICT (stream_id, cell_index) DO UPDATE SET value = %(table)s.value + excluded.value",
    "update_odd": f"UPDATE %(table)s SET value = value + %(amount)s * mod(cell_index, 2) WHERE {IN_RANGE}",
    "delete": f"DELETE FROM %(table)s WHERE {IN_RANGE}",
    "copy": f"DELETE FROM %(table)s WHERE {IN_RANGE}",
    "reinsert": f"""WITH deleted AS (DELETE FROM %(table)s WHERE {IN_RANGE} RETURNING *)
        {INSERT} SELECT stream_id, cell_index, value + %(amount)s FROM deleted""",
    "update_key": f"""DELETE FROM %(table)s WHERE stream_id = %(stream_id)s AND cell_index >= -%(stop)s AND cell_index < -%(start)s;
        UPDATE %(table)s SET cell_index = -1 - cell_index WHERE {IN_RANGE}""",
    "merge": f"""MERGE INTO %(table)s USING {SERIES} n ON stream_id = %(stream_id)s AND cell_index = n
        WHEN MATCHED AND mod(value, 3) = 0 THEN DELETE
        WHEN MATCHED THEN UPDATE SET value = value + %(amount)s
        WHEN NOT MATCHED THEN INSERT (stream_id, cell_index, value) VALUES (%(stream_id)s, n, %(amount)s)""",
}
MAX_RANGE_SIZE = 3000

# The values of one stream, by table and cell index.
Model = dict[str, dict[int, int]]


class CellStatement(NamedTuple):
    table: str
    kind: str
    start: int
    stop: int
    amount: int


def apply_to_model(values: dict[int, int], statement: CellStatement) -> None:
    kind, amount = statement.kind, statement.amount
    for index in range(statement.start, statement.stop):
        if kind == "update_key":
            values.pop(-1 - index, None)
        if kind == "copy" or (index not in values and kind in ("insert", "upsert", "merge")):
            values[index] = amount
        elif index not in values:
            continue
        elif kind == "delete" or (kind == "merge" and values[index] % 3 == 0):
            del values[index]
        elif kind == "update_key":
            values[-1 - index] = values.pop(index)
        elif kind != "insert" and (kind != "update_odd" or index % 2):
            values[index] += amount


def execute_statement(stream: Stream, statement: CellStatement) -> None:
    parameters = statement._asdict() | {"table": AsIs(statement.table), "stream_id": stream.stream_id}
    stream.cursor.execute(STATEMENTS[statement.kind], parameters)
    if statement.kind == "copy":
        lines = (f"{stream.stream_id}\t{index}\t{statement.amount}\n" for index in range(statement.start, statement.stop))
        sql = f"COPY {statement.table} (stream_id, cell_index, value) FROM STDIN"
        stream.cursor.copy_expert(sql, io.StringIO("".join(lines)))


class CellWriter:
    """Runs one to three statements in each transaction. Some are rolled back to a savepoint."""

    def __init__(self, generator: random.Random, cell_count: int) -> None:
        self._generator = generator
        self._cell_count = cell_count
        self._stream: Stream | None = None
        self._model: Model = {}

    def run_transaction(self, stream: Stream) -> int:
        if stream is not self._stream:
            self._stream, self._model = stream, {}
        statements = [self._choose_statement() for _ in range(self._generator.randint(1, 3))]
        model = {table: dict(self._model.get(table, {})) for table in CELL_TABLES}
        isolation_level = self._generator.choice(ISOLATION_LEVELS)
        if stream.run_transaction(0, lambda: self._write_cells(stream, statements, model), isolation_level) == "committed":
            self._model = model
        return sum(statement.stop - statement.start for statement in statements)

    def _choose_statement(self) -> CellStatement:
        size = self._generator.randint(1, min(self._cell_count, MAX_RANGE_SIZE) if self._generator.random() < 0.03 else 8)
        start = self._generator.randint(0, self._cell_count - size)
        table, kind = self._generator.choice(CELL_TABLES), self._generator.choice(list(STATEMENTS))
        return CellStatement(table, kind, start, start + size, self._generator.randint(1, 10**6))

    def _write_cells(self, stream: Stream, statements: list[CellStatement], model: Model) -> bool:
        stream.cursor.execute("INSERT INTO cell_owner (id) VALUES (%s) ON CONFLICT DO NOTHING", (stream.stream_id,))
        for statement in statements:
            draw = self._generator.random()
            if draw < 0.2:
                stream.cursor.execute("SAVEPOINT statement")
            execute_statement(stream, statement)
            if draw < 0.1:
                stream.cursor.execute("ROLLBACK TO statement")
            else:
                apply_to_model(model[statement.table], statement)
        stream.cell_checksum = sum((2 * index + 1) * value for values in model.values() for index, value in values.items())
        return self._generator.random() > 0.05
