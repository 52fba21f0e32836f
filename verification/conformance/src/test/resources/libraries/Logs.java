import baton.*;
import org.slf4j.*;

public class Logs {
  static final Logger LOG = LoggerFactory.getLogger(Logs.class);

  static {
    LOG.info("loading");
  }

  static class Till extends Entity {
    Till(String key) {
      super(key);
    }

    void ring(int cents) {
      System.getLogger("till").log(System.Logger.Level.WARNING, "{0} rings {1}", key(), cents);
    }
  }

  @Workflow
  public static void pay(int times) {
    LOG.debug("off");
    LOG.info("paying {} times with {}", times, new Object());
    Till till = new Till(Request.id());
    for (int i = 0; i < times; i++) {
      till.ring(i);
    }
    if (times == 0) {
      RuntimeException problem = new IllegalStateException("nothing");
      LOG.error("failed {}", "early", problem);
      throw problem;
    }
  }
}
