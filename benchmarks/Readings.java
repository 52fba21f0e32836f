import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Makes a topic for {@code leaving.py consume}, in which each key's records are numbered. It takes
 * the brokers, the topic, and the counts of partitions, keys and records.
 */
public final class Readings {
  public static void main(String[] arguments) throws Exception {
    String topic = arguments[1];
    int keyCount = Integer.parseInt(arguments[3]);
    Map<String, Object> settings =
        Map.of("bootstrap.servers", arguments[0], "batch.size", 256 << 10, "linger.ms", 50);
    try (Admin admin = Admin.create(settings)) {
      NewTopic made = new NewTopic(topic, Integer.parseInt(arguments[2]), (short) 3);
      admin.createTopics(List.of(made)).all().get();
    }
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (int i = 0, count = Integer.parseInt(arguments[4]); i < count; i++) {
        String value = "{\"number\":" + i / keyCount + ",\"units\":7}";
        producer.send(new ProducerRecord<>(topic, topic + "." + i % keyCount, value));
      }
    }
  }
}
