package baton.engine.scheduler.owner;

import static baton.engine.scheduler.common.Invariants.require;

import baton.abi.EntityType;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.RequestRules;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.Need;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Hands out an owner's messages in groups, with the objects that they are about already read. Most
 * of what a message touches is out of the processor's cache, so each step is taken for a whole
 * group in turn, which lets the misses overlap. A group spans senders, since in a large cluster
 * each has only a few messages. The gains are in journal page 217.
 */
public final class OwnerInbox {

  /** A message, its sender, and the home that it needs. */
  public static final class Mail {
    final int sender;

    /** The home of the key that it names, or null. */
    Home named;

    private final ActorMessage message;

    /** Whether that home's value was on the disk when its group was opened. */
    private boolean isCold;

    private Mail(int sender, ActorMessage message) {
      this.sender = sender;
      this.message = message;
    }

    public ActorMessage message() {
      return message;
    }
  }

  /** About this many values are read from the store at once, since their sizes are unknown. */
  private static final int KEYS_IN_A_GROUP = 32;

  /** More would push the first ones' homes out of the cache again. */
  private static final int MESSAGES_IN_A_GROUP = 96;

  private final ActorContext context;
  private final int self;
  private final Homes homes;
  private final Heat heat;
  private final Consumer<Home> coldAskAnswerer;

  // The group that is being gathered: its messages, its new homes and those that come back.
  private final List<Mail> group = new ArrayList<>();
  private final List<Home> wanted = new ArrayList<>();
  private final IntArrayList heatPlaces = new IntArrayList();
  private final Home[] returning = new Home[MESSAGES_IN_A_GROUP];
  private final int[] returningHandles = new int[MESSAGES_IN_A_GROUP];
  private int returningCount;
  private long groupBytes;

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private long prefetched;

  OwnerInbox(
      ActorContext context, int self, Homes homes, Heat heat, Consumer<Home> coldAskAnswerer) {
    this.coldAskAnswerer = coldAskAnswerer;
    this.context = context;
    this.self = self;
    this.homes = homes;
    this.heat = heat;
  }

  /** Adds a message of that size to the group, which must not be full. */
  public void add(int sender, ActorMessage message, int bytes) {
    Mail mail = new Mail(sender, message);
    group.add(mail);
    groupBytes += bytes;
    switch (message) {
      case ActorMessage.Returned returned -> returningHandles[returningCount++] = returned.handle();
      case ActorMessage.Start start -> {
        if (RequestRules.firstKeyOf(start.submission(), context.types()) instanceof Need first) {
          mail.named = want(first.type(), first.key());
        }
      }
      case ActorMessage.Visit visit ->
          mail.named = visit.key() == null ? null : want(visit.type(), visit.key());
      case ActorMessage.Forward forward -> mail.named = want(forward.type(), forward.key());
      case ActorMessage.Take take -> mail.named = want(take.type(), take.key());
      case ActorMessage.Renew renew -> mail.named = want(renew.type(), renew.key());
      case ActorMessage.Ask ask -> mail.named = want(ask.type(), ask.key());
      default -> {}
    }
  }

  public boolean isFull() {
    return wanted.size() >= KEYS_IN_A_GROUP
        || group.size() == MESSAGES_IN_A_GROUP
        || groupBytes >= Envelope.FULL_BYTES;
  }

  /**
   * Hands out the group. It sets aside the messages that would wait for the disk.
   *
   * @param cold null if none may be set aside
   */
  public void deliver(ColdReads cold, long nowNanos, Consumer<Mail> receiver) {
    heat.advance(nowNanos);
    prefetch();
    for (int i = 0; i < group.size(); i++) {
      open(group.get(i), cold != null);
    }
    homes.readExpected();
    for (int i = 0; i < group.size(); i++) {
      Mail mail = group.get(i);
      if (mail.isCold && homes.isWorthReading(mail.named)) {
        setAside(mail, cold);
        continue;
      } else if (mail.named != null && mail.named.coldAsks != null) {
        coldAskAnswerer.accept(mail.named);
      }
      receiver.accept(mail);
    }
    homes.noteIdle();
    homes.dropValues();
    group.clear();
    groupBytes = 0;
  }

  /** Answers the asks that still wait in those homes, whose values have been fetched. */
  public void fetched(List<Home> asked, long nowNanos) {
    heat.advance(nowNanos);
    List<Home> waiting = asked.stream().filter(home -> home.coldAsks != null).toList();
    waiting.forEach(homes::expect);
    homes.readExpected();
    waiting.forEach(coldAskAnswerer);
  }

  /**
   * Finds or adds its home. An ask for an object that is lent may not wait, since it must keep its
   * order with that object's return.
   */
  private void open(Mail mail, boolean mayWait) {
    if (mail.named != null) {
      mail.named = homes.open(mail.named);
      mail.isCold =
          mayWait
              && (mail.named.isFree() || !(mail.message instanceof ActorMessage.Ask))
              && homes.isOnDisk(mail.named);
      if (!mail.isCold) {
        homes.expect(mail.named);
      }
    }
  }

  private static void setAside(Mail mail, ColdReads cold) {
    Home home = mail.named;
    if (mail.message instanceof ActorMessage.Ask) {
      require(home.isFree(), "only an ask for a free object waits for the disk", home);
      if (home.coldAsks == null) {
        home.coldAsks = new ArrayList<>(1);
        cold.addAsked(home);
      }
      home.coldAsks.add(mail);
    } else {
      cold.add(home.storedKey, mail.message);
    }
  }

  private Home want(EntityType type, String key) {
    Home home = homes.newHome(type, key);
    int owner = context.topology().shards().ownerOfPartition(home.storedKey.partition());
    require(owner == self, "a key is asked of its owner", key);
    wanted.add(home);
    if (!context.types().isRecord(type)) {
      heatPlaces.add(heat.placeOf(home));
    }
    return home;
  }

  /** Each loop is short and follows one pointer further, so that many misses are in flight. */
  private void prefetch() {
    for (int i = 0; i < returningCount; i++) {
      returning[i] = homes.untouchedWithHandle(returningHandles[i]);
    }
    long sum = 0;
    for (int i = 0; i < returningCount; i++) {
      Home home = returning[i]; // It spans three lines.
      sum += home.type.number() + home.sizeBytes() + home.used + (home.waiters == null ? 0 : 1);
    }
    for (int i = 0; i < heatPlaces.size(); i++) {
      sum += heat.prefetch(heatPlaces.getInt(i));
    }
    for (int i = 0; i < returningCount; i++) {
      sum += returning[i].storedKey.hash();
    }
    for (int i = 0; i < wanted.size(); i++) {
      sum += homes.prefetchPlaceOf(wanted.get(i));
    }
    for (int i = 0; i < returningCount; i++) {
      byte[] key = returning[i].storedKey.bytes();
      sum += key[key.length - 1];
      returning[i] = null;
    }
    prefetched = sum;
    returningCount = 0;
    heatPlaces.clear();
    wanted.clear();
  }
}
