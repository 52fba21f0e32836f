package baton.server.kafka;

import java.io.IOException;
import java.lang.reflect.Field;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.KafkaChannel;

/**
 * Has the system drop what a producer's connection has not delivered, once it is closed or its
 * process ends. Otherwise an append could arrive minutes later, and bring back what a purge erased.
 */
record AbortiveClose(ChannelBuilder kafkas) implements ChannelBuilder {
  /** Call it before the first append. Kafka has no such setting, so this reaches into it. */
  static <K, V> KafkaProducer<K, V> applyTo(KafkaProducer<K, V> producer) {
    try {
      Object selector = Insides.follow(producer, "sender", "client", "selector");
      Field field = Insides.field(selector, "channelBuilder");
      field.set(selector, new AbortiveClose((ChannelBuilder) field.get(selector)));
      return producer;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Kafka's producer has changed its insides", e);
    }
  }

  @Override
  public KafkaChannel buildChannel(
      String id,
      SelectionKey key,
      int maxReceiveSize,
      MemoryPool pool,
      ChannelMetadataRegistry registry) {
    try {
      ((SocketChannel) key.channel()).setOption(StandardSocketOptions.SO_LINGER, 0);
    } catch (IOException failure) {
      throw new KafkaException(failure);
    }
    return kafkas.buildChannel(id, key, maxReceiveSize, pool, registry);
  }

  @Override
  public void configure(Map<String, ?> settings) {
    kafkas.configure(settings);
  }

  @Override
  public void close() {
    kafkas.close();
  }
}
