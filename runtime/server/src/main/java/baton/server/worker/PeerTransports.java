package baton.server.worker;

import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.wire.HeartbeatResponder;
import baton.server.aborts.ClusterAborts;
import baton.server.net.PeerIdentity;
import baton.server.net.PeerTransport;
import baton.server.net.Sockets;
import baton.server.spans.TraceContexts;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * This worker's two transports to the others. Every peer message goes between the engine threads. A
 * ping is also sent to the next port, where a dedicated thread answers it, so that a busy engine
 * thread is not taken for a dead worker. No ping or pong goes to a worker whose first port cannot
 * be reached, or a cut of that port alone would pass for a busy thread.
 */
final class PeerTransports {
  private final EngineThread engine;
  private final ClusterMember self;
  private final MappedCrashMarkers markers;
  private final EventLoop heartbeatLoop =
      new MultiThreadIoEventLoopGroup(
              1, new DefaultThreadFactory("heartbeat", true), Sockets.ioHandler())
          .next();
  private final PeerTransport peerMessages;
  private final PeerTransport heartbeat;
  private final LoadPoller loadPoller;
  private final ClusterAborts aborts;
  private final TraceContexts traceContexts;
  private final PendingCollector collector;
  private final StateSampler sampler;

  PeerTransports(
      EngineThread engine,
      ClusterMember self,
      PeerIdentity identity,
      MappedCrashMarkers markers,
      Disk disk,
      int silenceMillis) {
    this.markers = markers;
    this.engine = engine;
    this.self = self;
    peerMessages = new PeerTransport(engine.sockets(), identity, 0, silenceMillis, new ToEngine());
    heartbeat = new PeerTransport(heartbeatLoop, identity, 1, silenceMillis, new Answering());
    BiConsumer<String, byte[]> aside =
        (address, peerMessage) -> heartbeatLoop.execute(() -> heartbeat.send(address, peerMessage));
    loadPoller = new LoadPoller(engine::status, self, aside);
    collector = new PendingCollector(engine, self, aside);
    sampler = new StateSampler(disk, engine::status, self, aside);
    aborts = new ClusterAborts(self, engine::members, aside);
    traceContexts = new TraceContexts(self, engine::members, aside);
  }

  TraceContexts traceContexts() {
    return traceContexts;
  }

  ClusterAborts aborts() {
    return aborts;
  }

  LoadPoller loadPoller() {
    return loadPoller;
  }

  PendingCollector collector() {
    return collector;
  }

  StateSampler sampler() {
    return sampler;
  }

  /** The engine's thread closes the other transport. */
  void stop() {
    heartbeatLoop.parent().shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  void listen() {
    peerMessages.listen().addListener(this::requireBound);
    heartbeat.listen().addListener(this::requireBound).awaitUninterruptibly();
  }

  /** Only on the engine thread. */
  void send(String address, byte[] peerMessage) {
    boolean isPing = HeartbeatResponder.isPing(peerMessage);
    peerMessages.send(
        address, isPing ? HeartbeatResponder.withoutPadding(peerMessage) : peerMessage);
    if (isPing && !peerMessages.isUnreachable(address)) {
      heartbeatLoop.execute(() -> heartbeat.send(address, peerMessage));
    }
  }

  private void requireBound(Future<?> bound) {
    if (!bound.isSuccess()) {
      String reason = bound.cause().getMessage();
      engine.fail(
          new IOException(
              "Cannot listen on " + self.address() + " and the next port: " + reason + "."));
    }
  }

  private class ToEngine implements PeerTransport.Listener {
    @Override
    public void received(String fromAddress, byte[] peerMessage) {
      engine.post(worker -> worker.receive(fromAddress, peerMessage));
    }

    @Override
    public void refused(String address) {
      engine.post(worker -> worker.refused(address));
    }

    @Override
    public void failed(Throwable problem) {
      engine.fail(problem);
    }
  }

  private final class Answering extends ToEngine {
    @Override
    public void received(String fromAddress, byte[] peerMessage) {
      if (loadPoller.receive(fromAddress, peerMessage)
          || traceContexts.receive(peerMessage)
          || aborts.receive(fromAddress, peerMessage)
          || sampler.receive(fromAddress, peerMessage)
          || collector.receive(fromAddress, peerMessage)) {
        return;
      }
      byte[] answer = HeartbeatResponder.answer(self, peerMessage, markers.stuck());
      if (answer == null) {
        super.received(fromAddress, HeartbeatResponder.timed(peerMessage, System.nanoTime()));
      } else if (!peerMessages.isUnreachable(fromAddress)) {
        heartbeat.send(fromAddress, answer);
      }
    }
  }
}
