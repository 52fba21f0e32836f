// ! may be refused
/** A lock is held across a call. */
public class Main extends Boxes {
  static class Vault extends Entity {
    int count;

    Vault(String key) {
      super(key);
    }

    synchronized int method() {
      return count += a().tick();
    }

    int block() {
      synchronized (this) {
        return count += b().tick();
      }
    }
  }

  // > shares
  @Workflow
  public static int run() {
    Vault vault = new Vault(Request.id());
    return vault.method() + vault.block();
  }
}
