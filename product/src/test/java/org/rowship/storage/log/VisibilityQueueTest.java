package org.rowship.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rowship.platform.database.MvccSnapshot;

class VisibilityQueueTest {
  @Test
  void itemsKeepTheirOrderAcrossATransactionIdWraparound() {
    VisibilityQueue<String> queue = new VisibilityQueue<>();
    queue.add("first", List.of(-2));
    queue.add("second", List.of(-1, 3));
    queue.add("marker", List.of());
    queue.add("last", List.of(4));
    assertThat(queue.takeVisible(MvccSnapshot.parse("4294967295:4294967300:4294967295")::hasEnded))
        .containsExactly("first");
    assertThat(queue.takeVisible(MvccSnapshot.parse("4294967300:4294967300:")::hasEnded))
        .containsExactly("second", "marker");
  }
}
