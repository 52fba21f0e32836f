package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.Streams;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;

class TopicTest {
  @Test
  void everyStreamHasThreeDifferentBrokers() {
    for (int count = 4; count < 40; count++) {
      assertThat(replicasOn(count).values())
          .hasSize(Streams.COUNT)
          .allSatisfy(replicas -> assertThat(replicas).hasSize(3).doesNotHaveDuplicates());
    }
  }

  @Test
  void theStreamsOfSnapshotsShareNoBrokerIfThereAreEnough() {
    Map<Integer, List<Integer>> replicas = replicasOn(9);
    assertThat(IntStream.range(0, 3).mapToObj(choice -> replicas.get(Streams.state(choice))))
        .flatMap(each -> each)
        .doesNotHaveDuplicates();
  }

  @Test
  void everyStreamIsInThreeZonesAndEveryBrokerIsUsed() {
    for (String zones : List.of("aabbcc", "abcabc", "aaabc", "abcd", "aabbccdd", "aaabbbccc")) {
      Map<Integer, List<Integer>> replicas =
          Topic.placed("log", brokersIn(zones)).replicasAssignments();

      assertThat(replicas.values())
          .allSatisfy(ids -> assertThat(ids).map(zones::charAt).hasSize(3).doesNotHaveDuplicates());
      assertThat(replicas.values().stream().flatMap(List::stream).distinct())
          .hasSize(zones.length());
    }
  }

  @Test
  void brokersWithZonesMustAllBeThereBeforeReplicasArePlaced() {
    assertThat(Topic.isTooEarlyToPlace(brokersIn("aab"), 6)).isTrue();
    assertThat(Topic.isTooEarlyToPlace(brokersIn("aabbcc"), 6)).isFalse();
  }

  @Test
  void aStreamWithTwoReplicasInOneZoneIsReported() {
    List<TopicPartitionInfo> streams =
        List.of(
            new TopicPartitionInfo(0, null, brokersIn("abc"), List.of()),
            new TopicPartitionInfo(1, null, brokersIn("aba"), List.of()));

    assertThat(Topic.streamsThatNeedOneZone(new TopicDescription("log", false, streams)))
        .containsExactly(1);
  }

  @Test
  void aNewTopicHasTheOnlyLeadThatTheLastReleaseAccepts() {
    assertThat(RecordDates.settingsOfANewTopic())
        .containsEntry("message.timestamp.after.max.ms", Long.toString(Long.MAX_VALUE));
  }

  @Test
  void thatLeadIsAFlawOnlyWhereKafkaWouldApplyItsOlderLimit() {
    assertThat(flawsWith(Long.MAX_VALUE, Long.MAX_VALUE)).isEmpty();
    assertThat(flawsWith(Long.MAX_VALUE - 1, Long.MAX_VALUE)).isEmpty();
    assertThat(flawsWith(Long.MAX_VALUE - 1, 1_000)).isEmpty();
    assertThat(flawsWith(Long.MAX_VALUE, 1_000))
        .containsExactly("message.timestamp.after.max.ms must be " + (Long.MAX_VALUE - 1));
  }

  private static List<String> flawsWith(long lead, long olderLimit) {
    return RecordDates.flaws(
        new Config(
            List.of(
                new ConfigEntry("message.timestamp.after.max.ms", Long.toString(lead)),
                new ConfigEntry(
                    "message.timestamp.difference.max.ms", Long.toString(olderLimit)))));
  }

  /** One broker for each letter, which is its zone. */
  private static List<Node> brokersIn(String zones) {
    return IntStream.range(0, zones.length())
        .mapToObj(id -> new Node(id, "host" + id, 9092, zones.substring(id, id + 1)))
        .toList();
  }

  private static Map<Integer, List<Integer>> replicasOn(int brokerCount) {
    List<Node> brokers =
        IntStream.range(0, brokerCount).mapToObj(id -> new Node(id, "host" + id, 9092)).toList();
    return Topic.placed("log", brokers).replicasAssignments();
  }
}
