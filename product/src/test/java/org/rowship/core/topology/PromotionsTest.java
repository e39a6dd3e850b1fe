package org.rowship.core.topology;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rowship.core.subset.Subscription;
import org.rowship.core.version.ChangeId;
import org.rowship.core.version.VersionVector;
import org.rowship.platform.config.Json;

class PromotionsTest {
  private static final Office HEAD = new Office(1, "head", Office.NONE, "head:1", false);
  private static final Office HUB_1 = new Office(2, "hub-1", 1, "hub-1:1", false);
  private static final Office HUB_2 = new Office(3, "hub-2", 1, "hub-2:1", false);
  private static final Topology TREE = new Topology(List.of(HEAD, HUB_1, HUB_2));
  private static final Promotion FIRST = Promotions.NONE.createAttempt(HUB_1, 1, Set.of(1), 100);
  private static final Promotion SECOND =
      Promotions.of(FIRST).createAttempt(HUB_2, 1, Set.of(1), 5);

  private static Promotions listOf(Promotion... attempts) {
    return new Promotions(List.of(attempts));
  }

  private static Promotion commit(Promotion attempt) {
    return attempt.toCommitted(VersionVector.of(new ChangeId(1L << 48, 7)), 3);
  }

  private static OfficeKey getKey(Office office) {
    return new OfficeKey(office.id(), "key", 1);
  }

  @Test
  void laterTermIsTheRivalOfAnEarlierOneDespiteItsClock() {
    assertThat(listOf(FIRST, SECOND).findRival(FIRST)).isEqualTo(SECOND);
    assertThat(listOf(FIRST, SECOND).findRival(SECOND)).isNull();
    assertThat(listOf(commit(FIRST), SECOND).findRival(SECOND)).isEqualTo(commit(FIRST));
  }

  @Test
  void cancellationLiftsOnlyItsOwnFenceAndNoCommit() {
    assertThat(listOf(FIRST, SECOND.toCancelled(), SECOND).findFence(1)).isEqualTo(FIRST);
    assertThat(listOf(FIRST.toCancelled(), FIRST).findFence(1)).isNull();
    assertThat(listOf(commit(FIRST), FIRST.toCancelled()).findLastCommitted())
        .isEqualTo(commit(FIRST));
  }

  @Test
  void secondPromotionRetiresBothFormerHeadOffices() {
    Promotion next = commit(Promotions.of(FIRST).createAttempt(HUB_2, 2, Set.of(2), 0));
    Topology promoted = listOf(commit(FIRST), next).applyToTopology(TREE);

    assertThat(promoted.getActiveOffices()).containsExactly(HUB_2.withParent(Office.NONE));
    assertThat(promoted.getParentId(1)).isEqualTo(3);
    assertThat(listOf(commit(FIRST)).applyToTopology(promoted)).isEqualTo(promoted);
  }

  @Test
  void destroyedOfficeKeepsItsSubscription() {
    Subscription subscription = Subscription.of(List.of("10"));
    Topology tree = new Topology(List.of(HEAD, HUB_1, HUB_2.withSubscription(subscription)));
    Promotion promotion = commit(Promotions.NONE.createAttempt(HUB_1, 1, Set.of(1, 3), 0));

    assertThat(listOf(promotion).applyToTopology(tree).findOffice(3))
        .isEqualTo(new Office(3, "hub-2", 2, "hub-2:1", true, subscription));
  }

  @Test
  void refusedHubTakesNoLateEditsOfTheOldHeadOffice() {
    List<OfficeRow> rows =
        Stream.of(
                new Office(1, "head", 2, "head:1", true),
                HUB_1.withParent(Office.NONE),
                HUB_2.withParent(2))
            .map(office -> new OfficeRow(office, 2L << 48, office.id(), false))
            .toList();
    MembershipState hub = new MembershipState(3, TREE, MembershipState.Saved.EMPTY);
    hub.setStoredRows(rows, VersionVector.EMPTY, id -> VersionVector.EMPTY);
    assertThat(hub.decideAdmission(getKey(HEAD), /* isDialed= */ false))
        .isInstanceOf(Admission.LateEdits.class);

    hub.recordRefusal(getKey(HUB_1), CloseReason.ofRetirement(HUB_2));
    assertThat(hub.decideAdmission(getKey(HEAD), /* isDialed= */ false))
        .isInstanceOf(Admission.Refused.class);
  }

  @Test
  void fenceRefusesTheOldHeadOfficeUntilItIsCancelled() {
    MembershipState hub = new MembershipState(3, TREE, MembershipState.Saved.EMPTY);

    hub.recordRevocations(getKey(HUB_1), new Revocations(List.of(), List.of(), listOf(FIRST)));
    assertThat(hub.decideAdmission(getKey(HEAD), /* isDialed= */ true))
        .isEqualTo(
            new Admission.Refused(CloseReason.ofText("the promotion of hub-1 has fenced head")));

    hub.recordPromotions(listOf(FIRST.toCancelled()));
    assertThat(hub.decideAdmission(getKey(HEAD), /* isDialed= */ true))
        .isInstanceOf(Admission.Member.class);
  }

  @Test
  void refusalTellsARestoredOfficeThatItIsTheHeadOffice() {
    MembershipState hub = new MembershipState(2, TREE, MembershipState.Saved.EMPTY);
    CloseReason reason = CloseReason.ofText("refused").withPromotions(listOf(commit(FIRST)));

    hub.recordRefusal(getKey(HUB_2), Json.decode(Json.encode(reason), CloseReason.class));

    assertThat(hub.getPromotions()).isEqualTo(listOf(commit(FIRST)));
    assertThat(hub.get().getHead().name()).isEqualTo("hub-1");
    assertThat(hub.decideAdmission(getKey(HUB_2), /* isDialed= */ false))
        .isInstanceOf(Admission.Member.class);
    assertThat(hub.decideAdmission(getKey(HEAD), /* isDialed= */ true))
        .isInstanceOf(Admission.Refused.class);
  }
}
