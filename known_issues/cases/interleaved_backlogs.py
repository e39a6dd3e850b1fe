"""Backlogs of several offices that pass unique values to each other."""

import contextlib
import multiprocessing
import sys
import time

from harness import Cluster, assert_equal, assert_exercised, register_case, run_cases

WRITING_OFFICES = ["head", "hub-1", "hub-2", "depot-1"]
OFFLINE_OFFICE = "depot-2"
CLIENT_COUNT = 40
DOORS_PER_CLIENT = 8
OFFLINE_SECONDS = 130


def pass_doors(cluster, client_index, deadline, booking_counts):
    """Each office in turn ends the doors' bookings once they have arrived, and makes the next ones. No two edits are concurrent."""
    doors = list(range(client_index * DOORS_PER_CLIENT, (client_index + 1) * DOORS_PER_CLIENT))
    with contextlib.ExitStack() as stack:
        cursors = [stack.enter_context(cluster.open_connection(office)).cursor() for office in WRITING_OFFICES]
        booking_ids, turn = [], client_index
        while time.monotonic() < deadline:
            cursor = cursors[turn % len(cursors)]
            while booking_ids and not (cursor.execute("SELECT FROM booking WHERE id = %s", booking_ids[:1]) or cursor.rowcount):
                if time.monotonic() > deadline:
                    return
                time.sleep(0.01)
            cursor.execute("UPDATE booking SET door = NULL WHERE id = ANY (%s); INSERT INTO booking (door) SELECT unnest(%s) RETURNING id",
                           (booking_ids, doors))
            booking_ids = [row[0] for row in cursor.fetchall()]
            turn += 1
            booking_counts[client_index] += len(doors)


def run_backlog(index_kind):
    schema = f"CREATE TABLE booking (id bigint PRIMARY KEY DEFAULT rowship.next_key(), door int); CREATE {index_kind} ON booking (door);"
    with Cluster(schema, ["booking"]) as cluster:
        cluster.cut_link(OFFLINE_OFFICE)
        booking_counts, deadline = multiprocessing.Array("i", CLIENT_COUNT), time.monotonic() + OFFLINE_SECONDS
        processes = [multiprocessing.Process(target=pass_doors, args=(cluster, index, deadline, booking_counts)) for index in range(CLIENT_COUNT)]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
        assert_exercised(sum(booking_counts) >= 400, f"only {sum(booking_counts)} bookings were saved")
        assert_equal(cluster.get_value("head", "SELECT count(*) FROM rowship.conflict WHERE state = 'open'"), 0, "open conflicts at head")
        cluster.heal_link(OFFLINE_OFFICE)
        start_time, expected_count = time.monotonic(), sum(booking_counts) - CLIENT_COUNT * DOORS_PER_CLIENT
        while (elapsed_seconds := time.monotonic() - start_time) < 125:
            row_count = cluster.get_value(OFFLINE_OFFICE, "SELECT count(*) FROM booking WHERE door IS NULL")
            if row_count == expected_count:
                break
            time.sleep(5)
        assert_equal(row_count, expected_count, f"released bookings at {OFFLINE_OFFICE} {elapsed_seconds:.0f} s after the heal")
        cluster.assert_converged()
        return f"{sum(booking_counts)} bookings arrived within {elapsed_seconds:.0f} s"


@register_case
def check_passed_unique_values():
    """An office that missed 130 s in which the others passed unique values on converges within 2 minutes."""
    return run_backlog("UNIQUE INDEX")


@register_case
def check_passed_unique_values_control():
    """The same backlog converges under a non-unique index."""
    return run_backlog("INDEX")


if __name__ == "__main__":
    sys.exit(run_cases(sys.argv[1:]))
