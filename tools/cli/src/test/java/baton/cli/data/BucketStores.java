package baton.cli.data;

import baton.cli.BucketServer;
import baton.server.backup.BackupStore;

/** Lets the tests of other packages look into a bucket. */
public final class BucketStores {
  private BucketStores() {}

  /** The prefix ends in a slash. */
  public static BackupStore at(BucketServer server, String prefix) {
    StoreOptions options = new StoreOptions();
    options.endpoint = server.endpoint();
    return new BucketStore(options.client(BucketServer.KEYS), BucketServer.BUCKET, prefix);
  }
}
