package baton.engine.async.owner;

import static baton.engine.async.common.Invariants.require;

import baton.abi.EntityType;
import baton.engine.async.common.AsyncContext;
import baton.engine.async.common.RequestRules;
import baton.engine.async.wire.AsyncMessage;
import baton.engine.async.wire.Itinerary;
import baton.engine.async.wire.Need;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Hands out an owner's messages in groups, with the objects that they are about already read. Most
 * of what a message touches is out of the processor's cache, so each step is taken for a whole
 * group in turn, which lets the misses overlap. A group spans senders, since in a large cluster
 * each has only a few messages. The gains are in journal page 217.
 */
public final class OwnerInbox {
  /**
   * A message and its sender.
   *
   * @param named the home of the key that it names, or null
   */
  public record Mail(int sender, AsyncMessage message, Home named) {}

  /** About this many values are read from the store at once, since their sizes are unknown. */
  private static final int KEYS_IN_A_GROUP = 32;

  /** More would push the first ones' homes out of the cache again. */
  private static final int MESSAGES_IN_A_GROUP = 96;

  private final AsyncContext context;
  private final int self;
  private final Homes homes;
  private final Heat heat;
  private final ArrayDeque<Mail> waiting = new ArrayDeque<>();

  /** The new homes of the group in hand. */
  private final List<Home> wanted = new ArrayList<>();

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private long prefetched;

  OwnerInbox(AsyncContext context, int self, Homes homes, Heat heat) {
    this.context = context;
    this.self = self;
    this.homes = homes;
    this.heat = heat;
  }

  /** The caller empties the inbox in the same turn, which bounds it. */
  public void add(int sender, AsyncMessage message) {
    waiting.add(new Mail(sender, message, null));
  }

  public boolean isEmpty() {
    return waiting.isEmpty();
  }

  /**
   * Takes some messages, which must be handled before the next call or {@link ObjectOwner#advance}.
   * It sets aside those that would wait for the disk. A host's ask is never set aside, since it
   * must keep its order with that host's returns.
   *
   * @param cold null if none may be set aside
   */
  public List<Mail> nextGroup(ColdReads cold, long nowNanos) {
    heat.advance(nowNanos);
    homes.dropValues();
    List<Mail> group = new ArrayList<>(Math.min(MESSAGES_IN_A_GROUP, waiting.size()));
    List<Home> errands = new ArrayList<>();
    while (wanted.size() < KEYS_IN_A_GROUP
        && group.size() < MESSAGES_IN_A_GROUP
        && waiting.poll() instanceof Mail mail) {
      group.add(withHome(mail, newHomeFor(mail.message)));
      addLocalErrands(group.getLast(), errands);
    }
    prefetch(group);
    wanted.clear();
    for (Home errand : errands) {
      Home home = homes.open(errand);
      if (!homes.isOnDisk(home)) {
        homes.expect(home);
      }
    }
    List<Mail> ready = new ArrayList<>(group.size());
    for (Mail mail : group) {
      Home home = mail.named == null ? null : homes.open(mail.named);
      if (home != null) {
        if (cold != null && !(mail.message instanceof AsyncMessage.Ask) && homes.isOnDisk(home)) {
          cold.add(home.storedKey, mail.message);
          continue;
        }
        homes.expect(home);
      }
      ready.add(withHome(mail, home));
    }
    homes.readExpected();
    return ready;
  }

  private static Mail withHome(Mail mail, Home home) {
    return home == mail.named ? mail : new Mail(mail.sender, mail.message, home);
  }

  /** Returns null if the message names no key to read. */
  private Home newHomeFor(AsyncMessage message) {
    return switch (message) {
      case AsyncMessage.Take take -> want(take.type(), take.key());
      case AsyncMessage.Ask ask -> want(ask.type(), ask.key());
      case AsyncMessage.Errand errand -> want(errand.first().type(), errand.first().key());
      case AsyncMessage.Visit visit when visit.key() != null -> want(visit.type(), visit.key());
      case AsyncMessage.Start start
          when RequestRules.firstKeyOf(start.submission(), context.types()) instanceof Need first ->
          want(first.type(), first.key());
      default -> null;
    };
  }

  /** An entity that is named after the request's ID has the owner of that ID's record. */
  private void addLocalErrands(Mail mail, List<Home> errands) {
    Itinerary itinerary =
        switch (mail.message) {
          case AsyncMessage.Start start -> start.ticket().itinerary();
          case AsyncMessage.Visit visit -> visit.ticket().itinerary();
          default -> null;
        };
    if (itinerary != null) {
      for (Need errand : itinerary.errands()) {
        boolean isNamed = mail.named != null && mail.named.hasName(errand.type(), errand.key());
        if (!isNamed && context.topology().ownerOf(errand.key()) == self) {
          errands.add(want(errand.type(), errand.key()));
        }
      }
    }
  }

  private Home want(EntityType type, String key) {
    require(context.topology().ownerOf(key) == self, "a key is asked of its owner", key);
    wanted.add(homes.newHome(type, key));
    return wanted.getLast();
  }

  private void prefetch(List<Mail> group) {
    long sum = 0;
    for (Home home : wanted) {
      sum += homes.prefetchPlaceOf(home);
    }
    for (Home home : wanted) {
      sum += context.types().isRecord(home.type) ? 0 : heat.prefetch(home);
    }
    for (Mail mail : group) {
      if (mail.message instanceof AsyncMessage.Returned returned) {
        sum += homes.prefetch(returned.handle());
      }
    }
    prefetched = sum;
  }
}
