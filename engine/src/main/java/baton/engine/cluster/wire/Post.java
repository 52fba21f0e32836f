package baton.engine.cluster.wire;

import baton.engine.cluster.port.Member;
import baton.engine.cluster.support.Environment;
import java.util.function.Consumer;

/** Sends frames, also to this worker itself. */
public final class Post {
  private final Environment environment;
  private final Consumer<Frame> loopback;

  public Post(Environment environment, Consumer<Frame> loopback) {
    this.environment = environment;
    this.loopback = loopback;
  }

  public void send(Member to, Frame frame) {
    send(to.address(), frame);
  }

  public void send(String address, Frame frame) {
    if (address.equals(environment.self.address())) {
      environment.defer(() -> loopback.accept(frame));
    } else {
      environment.effects.send(address, Frame.CODEC.encode(frame));
    }
  }
}
