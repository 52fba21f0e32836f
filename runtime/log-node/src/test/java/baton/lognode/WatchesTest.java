package baton.lognode;

import java.util.concurrent.CountDownLatch;
import org.apache.kafka.common.errors.NotControllerException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WatchesTest {
  @Test
  void aStepThatOnlySavesTimeIsTakenAgainAfterItFails() throws InterruptedException {
    CountDownLatch steps = new CountDownLatch(3);
    Thread thread =
        Watches.repeated(
            "controller-changes",
            1,
            () -> {
              steps.countDown();
              throw new NotControllerException("The active controller appears to be node 1.");
            });
    steps.await();
    thread.interrupt();
    thread.join();
  }
}
