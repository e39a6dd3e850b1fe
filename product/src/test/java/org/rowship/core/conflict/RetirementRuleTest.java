package org.rowship.core.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rowship.core.change.Change;
import org.rowship.core.change.RowKey;
import org.rowship.core.change.Stamp;
import org.rowship.core.version.ChangeId;

class RetirementRuleTest {
  @Test
  void headOfficeJudgesFromTheRetirement() {
    assertThat(RetirementRule.create(true, 10L, null)).isEqualTo(new RetirementRule(10, false));
    assertThat(RetirementRule.create(true, 10L, 20L)).isEqualTo(new RetirementRule(10, true));
  }

  @Test
  void acceptedInsertReplacesOnlyItsOwnDemotedCopy() {
    Change insert =
        new Change(
            new RowKey(1, new byte[1]),
            1,
            new byte[0],
            new Stamp(new ChangeId(3L << 48, 1), 1, 11, 0, 0),
            ChangeId.NONE);
    RetirementRule rule = new RetirementRule(10, false);
    assertThat(rule.rejects(insert, null)).isFalse();
    assertThat(rule.rejects(insert, insert.demote((3L << 48) + 1, 0).stamp())).isFalse();
    assertThat(rule.rejects(insert, insert.demote(4L << 48, 0).stamp())).isTrue();
    assertThat(new RetirementRule(10, true).rejects(insert, null)).isTrue();
    assertThat(new RetirementRule(11, true).rejects(insert, null)).isFalse();
  }

  @Test
  void lateEditOfAnUnappliedInsertIsRejectedOnlyIfThatPrecedesTheRetirement() {
    RowKey key = new RowKey(1, new byte[1]);
    Change insert =
        new Change(
            key, 1, new byte[0], new Stamp(new ChangeId(3L << 48, 1), 1, 10, 0, 0), ChangeId.NONE);
    Change delete =
        new Change(key, 1, null, new Stamp(new ChangeId(3L << 48, 2), 2, 11, 0, 0), insert.id());
    RetirementRule rule = new RetirementRule(10, false);
    assertThat(rule.rejectsSuccessor(delete, null, insert)).isTrue();
    assertThat(new RetirementRule(9, false).rejectsSuccessor(delete, null, insert)).isFalse();
    Stamp replacement = new Stamp(new ChangeId(1L << 48, 1), 2, 13, 0, 0);
    assertThat(rule.rejectsSuccessor(delete, replacement, insert)).isFalse();
  }

  @Test
  void otherOfficeJudgesOnlyFromARefusal() {
    assertThat(RetirementRule.create(false, 10L, null).cutoffMicros()).isEqualTo(Long.MAX_VALUE);
    assertThat(RetirementRule.create(false, 10L, 20L)).isEqualTo(new RetirementRule(20, true));
  }
}
