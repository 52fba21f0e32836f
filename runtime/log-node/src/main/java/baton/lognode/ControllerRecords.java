package baton.lognode;

import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.controller.ClusterControlManager;
import org.apache.kafka.controller.Controller;
import org.apache.kafka.controller.QuorumController;
import org.apache.kafka.controller.ReplicationControlManager;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/**
 * Appends records of our own to the active controller's log, through reflection. Kafka has no
 * request that elects a chosen replica, or takes one off the eligible replicas.
 */
final class ControllerRecords {
  private final Controller controller;
  private final ClusterControlManager brokers;
  private final Object partitions;
  private final Class<?> operationType;
  private final Method appendWriteEvent;
  private final Method atomicResult;
  private final Method getPartition;

  ControllerRecords(Controller controller) throws ReflectiveOperationException {
    this.controller = controller;
    Class<?> type = QuorumController.class;
    brokers = (ClusterControlManager) opened(type, "clusterControl").invoke(controller);
    partitions = opened(type, "replicationControl").invoke(controller);
    operationType = Class.forName(type.getName() + "$ControllerWriteOperation");
    appendWriteEvent =
        opened(type, "appendWriteEvent", String.class, OptionalLong.class, operationType);
    Class<?> resultType = Class.forName(type.getPackageName() + ".ControllerResult");
    atomicResult = opened(resultType, "atomicOf", List.class, Object.class);
    getPartition = opened(ReplicationControlManager.class, "getPartition", Uuid.class, int.class);
  }

  /**
   * Returns once the records are committed.
   *
   * @param records runs on the controller's thread, so nothing comes between it and the append
   * @throws ExecutionException if this controller is not the active one, or ceases to be
   */
  void append(Callable<List<ApiMessageAndVersion>> records)
      throws ReflectiveOperationException, ExecutionException, InterruptedException {
    Object operation =
        Proxy.newProxyInstance(
            operationType.getClassLoader(),
            new Class<?>[] {operationType},
            (_, method, _) ->
                method.getName().equals("generateRecordsAndResult")
                    ? atomicResult.invoke(null, records.call(), null)
                    : null);
    Object done = appendWriteEvent.invoke(controller, "baton", OptionalLong.empty(), operation);
    ((CompletableFuture<?>) done).get();
  }

  /** Only on the controller's thread. */
  boolean isUnchanged(Uuid topicId, int partition, int partitionEpoch)
      throws ReflectiveOperationException {
    return getPartition.invoke(partitions, topicId, partition) instanceof PartitionRegistration now
        && now.partitionEpoch == partitionEpoch;
  }

  /** Only on the controller's thread. */
  boolean isActive(int broker, long brokerEpoch) {
    return brokers.isActive(broker) && brokers.registration(broker).epoch() == brokerEpoch;
  }

  private static Method opened(Class<?> type, String name, Class<?>... parameters)
      throws NoSuchMethodException {
    Method method = type.getDeclaredMethod(name, parameters);
    method.setAccessible(true);
    return method;
  }
}
