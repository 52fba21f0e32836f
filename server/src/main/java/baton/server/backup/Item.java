package baton.server.backup;

import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.format.Codec;
import baton.engine.cluster.storage.Chunk;

/**
 * One record of a backup's file. A base is only changes. A segment begins with a cut, and then has
 * each interval's input if the log kept it, its changes, and the cut that ends it.
 */
public sealed interface Item {
  Codec<Item> CODEC = Codec.of(Item.class);

  /** A compiled application. */
  record Jar(byte[] bytes) implements Item {}

  record Changes(Chunk chunk) implements Item {}

  /** A batch, with its parts enclosed. */
  record Input(Manifest manifest) implements Item {}

  record Cut(Snapshot snapshot) implements Item {}
}
