import baton.*;
import java.util.List;
import org.apache.commons.logging.LogFactory;
import org.apache.logging.log4j.*;

public class OtherLoggers {
  static final Logger LOG = LogManager.getLogger();

  @Workflow
  public static void pay(int cents) {
    LOG.debug("off {}", () -> cents);
    LOG.info("paying {} to {}", cents, "Ada");
    LOG.fatal(List.of(cents));
    LogFactory.getLog("till").warn("rings {}", new IllegalStateException("jammed"));
  }
}
