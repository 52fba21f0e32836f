package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.Holdings.Cut;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplicaCheckTest {
  private static final StreamId STREAM = new StreamId("topic", 0);

  private static ReplicaCheck check(Replica... copies) {
    return new ReplicaCheck(Stream.of(copies).map(ReplicaCheckTest::holding).toList());
  }

  private static Holdings holding(Replica copy) {
    return new Holdings(Map.of(STREAM, copy), Set.of());
  }

  private static Replica whole(int epoch, long endOffset) {
    return new Replica(0, 0, epoch, endOffset);
  }

  @Test
  void aLaterEpochCountsForMoreThanALongerCopy() {
    ReplicaCheck check = check(whole(3, 90), whole(4, 80), whole(4, 79));
    assertThat(check.longest(STREAM)).containsExactly(1);
    assertThat(check.behind(0)).containsExactly(STREAM);
    assertThat(check.behind(1)).isEmpty();
  }

  @Test
  void aCopyThatEndsBeforeATrimIsBehindOneThatBeginsThere() {
    assertThat(check(whole(3, 50), new Replica(100, 100, 0, 100), Replica.NONE).longest(STREAM))
        .containsExactly(1);
  }

  @Test
  void nobodyLeadsWhileCommittedRecordsAreOnlyBehindDamage() {
    Replica cut = whole(3, 40).with(new Cut(90, 3, 90));
    assertThat(check(cut, whole(3, 90), Replica.NONE).longest(STREAM)).containsExactly(1);
    assertThat(check(cut, whole(3, 89), Replica.NONE).behind(1)).containsExactly(STREAM);
  }

  @Test
  void recordsBehindDamageCountAsAcknowledgedUnlessTwoCopiesNeverCameSoFar() {
    Replica cut = whole(3, 40).with(new Cut(50, 3, 90));
    Replica lagging = whole(3, 89);
    assertThat(check(cut, lagging, Replica.NONE).longest(STREAM)).isEmpty();
    assertThat(check(cut, lagging, cut).longest(STREAM)).isEmpty();
    // One damaged disk, of a leader that died under load.
    assertThat(check(cut, lagging, whole(3, 60)).longest(STREAM)).containsExactly(1);
    Replica shorter = Replica.NONE.with(new Cut(0, 3, 89));
    assertThat(check(cut, lagging, shorter).longest(STREAM)).containsExactly(1);
    assertThat(check(cut, whole(3, 90), cut).longest(STREAM)).containsExactly(1);
  }

  @Test
  void aCopyThatNeverHadARecordIsNotTakenForALostOne() {
    Holdings unused = new Holdings(Map.of(STREAM, Replica.NONE), Set.of(), 0, true);
    Holdings wrongDigit = holding(Replica.NONE.with(new Cut(0, 0, 8)));
    assertThat(new ReplicaCheck(List.of(wrongDigit, unused, unused)).longest(STREAM)).hasSize(3);

    Holdings cut = holding(whole(3, 40).with(new Cut(50, 3, 90)));
    Holdings follower = holding(whole(3, 89));
    assertThat(new ReplicaCheck(List.of(cut, follower, unused)).longest(STREAM)).containsExactly(1);
    Holdings withoutReplica = new Holdings(Map.of(), Set.of(), 0, true);
    assertThat(new ReplicaCheck(List.of(cut, follower, withoutReplica)).longest(STREAM)).isEmpty();
  }

  /**
   * Not tolerated, by the guarantees. The first two nodes acknowledged up to 90, and the second is
   * back on a disk from just before. The damage is in record 60, which no disk has any more. A
   * leader that died under load looks the same.
   */
  @Test
  void recordsBeyondADamagedCopysCommittedOffsetCountAsUnacknowledged() {
    Replica cut = whole(3, 60).with(new Cut(60, 3, 90));
    List<Integer> leaders = check(cut, whole(3, 60), whole(3, 60)).longest(STREAM);
    assertThat(leaders).isNotEmpty();

    Replica committed = whole(3, 60).with(new Cut(90, 3, 90));
    assertThat(check(committed, whole(3, 60), whole(3, 60)).longest(STREAM)).isEmpty();
  }

  @Test
  void garbageThatAPowerLossLeavesAtTheEndOfTheCopiesStopsNobody() {
    Replica torn = whole(3, 90).with(new Cut(80, 3, 91));
    assertThat(onDisksThatWereInSync(torn, torn, whole(3, 90)).longest(STREAM))
        .containsExactly(0, 1, 2);
    assertThat(onDisksThatWereInSync(torn, torn, torn).longest(STREAM)).containsExactly(0, 1, 2);
    assertThat(onDisksThatWereInSync(torn, torn, whole(3, 89)).longest(STREAM))
        .containsExactly(0, 1);
  }

  @Test
  void twoBadEndsStopTheStreamIfMoreIsAmiss() {
    Replica torn = whole(3, 90).with(new Cut(80, 3, 91));
    Replica committed = whole(3, 90).with(new Cut(91, 3, 91));
    Replica longer = whole(3, 90).with(new Cut(80, 3, 92));
    assertThat(onDisksThatWereInSync(torn, torn, whole(3, 70)).longest(STREAM)).isEmpty();
    assertThat(onDisksThatWereInSync(torn, committed, whole(3, 90)).longest(STREAM)).isEmpty();
    assertThat(onDisksThatWereInSync(torn, longer, whole(3, 90)).longest(STREAM)).isEmpty();
    assertThat(check(torn, torn, whole(3, 90)).longest(STREAM)).as("on new disks").isEmpty();
  }

  private static ReplicaCheck onDisksThatWereInSync(Replica... copies) {
    return new ReplicaCheck(
        Stream.of(copies)
            .map(copy -> new Holdings(Map.of(STREAM, copy), Set.of(), 0, true))
            .toList());
  }

  /**
   * In docs/known-issues.md. The leader of epoch 3 died with a record 80 that nobody copied. That
   * of epoch 4 wrote nothing, but let readers see an older, unacknowledged record 80.
   */
  @Test
  void knownIssueARecordThatWasReadButNeverAcknowledgedGivesWayToOneOfALaterEpoch() {
    List<Integer> leaders = check(whole(2, 81), whole(3, 81), whole(2, 81)).longest(STREAM);
    assertThatThrownBy(() -> assertThat(leaders).containsExactly(0, 2))
        .isInstanceOf(AssertionError.class);
  }

  /** So no order of copies keeps all that was read, and this one keeps what was acknowledged. */
  @Test
  void twoHistoriesLeaveTheSameCopiesAndNeedDifferentLeaders() {
    Replica x = whole(2, 81);
    Replica y = whole(3, 81);
    // The third node led epoch 4 and gave readers x, or else it acknowledged y with the second.
    List<Replica> xWasRead = new ArrayList<>(List.of(x, y, x));
    List<Replica> yWasAcknowledged = new ArrayList<>(List.of(x, y, y));
    xWasRead.set(2, Replica.NONE);
    yWasAcknowledged.set(2, Replica.NONE);

    assertThat(xWasRead).isEqualTo(yWasAcknowledged);
    assertThat(check(yWasAcknowledged.toArray(Replica[]::new)).longest(STREAM)).containsExactly(1);
  }

  /** Kafka's checkpoint on the damaged disk said 80, as our own note does, and now says 180. */
  @Test
  void theOthersLeadIfADamagedCopysCheckpointIsAlsoTooHigh() {
    Replica cut = whole(3, 40).with(new Cut(80, 3, 180));
    assertThat(check(cut, whole(3, 90), whole(3, 90)).longest(STREAM)).containsExactly(1, 2);
  }

  /** Some other copy must once have reached 60. It may have gone on to 90, too. */
  @Test
  void anOldDiskGivesItselfAwayByLackingWhatWasCommitted() {
    Replica cut = whole(3, 70).with(new Cut(60, 3, 90));
    assertThat(check(cut, whole(3, 59), whole(3, 20)).longest(STREAM)).isEmpty();
    assertThat(check(cut, whole(3, 60), whole(3, 20)).longest(STREAM)).containsExactly(0);
  }

  @Test
  void nobodyLeadsWhileACopyMayStillBeMended() {
    Replica mending = whole(3, 40).with(Cut.UNDECIDED);
    assertThat(check(mending, whole(3, 60), whole(3, 60)).longest(STREAM)).isEmpty();
  }

  @Test
  void recordsBehindDamageAreComparedByEpochFirst() {
    Replica cut = whole(2, 40).with(new Cut(0, 3, 90));
    assertThat(check(cut, whole(4, 80), Replica.NONE).longest(STREAM)).containsExactly(1);
    assertThat(check(cut, whole(2, 95), Replica.NONE).longest(STREAM)).isEmpty();
  }

  @Test
  void aLateStartIsALossOnlyIfNoTrimExplainsIt() {
    Replica late = new Replica(10, 100, 3, 200);
    assertThat(check(late, whole(3, 200), whole(3, 200)).hasLostItsStart(0, STREAM)).isTrue();
    assertThat(check(late, late, whole(3, 200)).hasLostItsStart(0, STREAM)).isTrue();
    assertThat(check(late, late, late).hasLostItsStart(0, STREAM)).isFalse();
    assertThat(check(late, late, Replica.NONE).hasLostItsStart(0, STREAM)).isFalse();
    Replica trimmed = new Replica(100, 0, 3, 200);
    assertThat(check(late, trimmed, whole(3, 200)).hasLostItsStart(0, STREAM)).isFalse();
  }

  @Test
  void aCopyWithoutItsStartIsKeptWhileItMayHaveTheOnlyEnd() {
    Replica late = new Replica(10, 100, 3, 200);
    assertThat(check(late, whole(3, 200), Replica.NONE).canBeReplaced(0, STREAM, 200)).isTrue();
    assertThat(check(late, whole(3, 199), whole(3, 9)).canBeReplaced(0, STREAM, 190)).isTrue();
    assertThat(check(late, whole(3, 150), whole(3, 9)).canBeReplaced(0, STREAM, 190)).isFalse();
    assertThat(check(late, whole(3, 199), Replica.NONE).canBeReplaced(0, STREAM, 190)).isFalse();
  }

  @Test
  void twoCopiesWithoutTheirStartDoNotEachRelyOnTheOtherForTheEnd() {
    Replica late = new Replica(10, 100, 3, 200);
    assertThat(check(late, late, whole(3, 195)).canBeReplaced(0, STREAM, 190)).isFalse();
    assertThat(check(late, late, whole(3, 200)).canBeReplaced(0, STREAM, 190)).isTrue();
  }

  /** The third node may have acknowledged it. The start is copied from the second instead. */
  @Test
  void aCopyWithoutItsStartIsKeptForItsLastRecordWhileANodeIsDown() {
    Holdings unheard = new Holdings(Map.of(), Set.of());
    Holdings late = holding(new Replica(10, 100, 3, 200));
    ReplicaCheck check = new ReplicaCheck(List.of(late, holding(whole(3, 199)), unheard));
    assertThat(check.hasLostItsStart(0, STREAM)).isTrue();
    assertThat(check.canBeReplaced(0, STREAM, 199)).isFalse();
  }

  /**
   * Every length of the three copies, every place of damage that is not mended, and every age of
   * the damaged node's note. So whole records behind damage cannot by themselves be a reason to
   * refuse.
   */
  @Test
  void oneDamagedDiskNeverStopsTheLogNorLosesAnAcknowledgedRecord() {
    int[] ends = {1, 2, 3, 4, 5};
    for (int held : ends) {
      for (int second : ends) {
        for (int third : ends) {
          int acknowledged = IntStream.of(held, second, third).sorted().toArray()[1];
          for (int damaged = 0; damaged < held; damaged++) {
            for (int noted = 0; noted <= Math.min(held, acknowledged); noted++) {
              Replica cut = whole(damaged == 0 ? 0 : 3, damaged).with(new Cut(noted, 3, held));
              List<Replica> copies = List.of(cut, whole(3, second), whole(3, third));
              assertThat(check(copies.toArray(Replica[]::new)).longest(STREAM))
                  .as("%s", copies)
                  .isNotEmpty()
                  .allMatch(node -> copies.get(node).endOffset() >= acknowledged);
            }
          }
        }
      }
    }
  }
}
