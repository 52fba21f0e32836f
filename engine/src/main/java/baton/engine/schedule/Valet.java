package baton.engine.schedule;

import baton.Entity;
import baton.steps.Runner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Has the {@link Assistant} decode a large huddle's belongings just ahead of their transactions,
 * and encode them just behind. It serves one pass, in which transactions come in ascending order.
 *
 * <p>An entity that was given back is out of every visit's reach, and only an earlier transaction
 * could undo anything that it refers to. So nothing changes it until the pass is over.
 */
final class Valet {
  private static final int ERRANDS_UNDER_WAY = 2;

  private record Used(int lender, int ticket, Entity entity) {}

  private record Encoded(int lender, int ticket, byte[] state) {}

  private final Worksite site;
  private final Outbox outbox;
  private final ByTransaction<Belonging> byTransaction;
  private final int[] transactions;
  private final int errandSize;
  private final Queue<Errand<Timeline[][]>> decodings = new ArrayDeque<>();
  private final Queue<Errand<List<Encoded>>> encodings = new ArrayDeque<>();
  private List<Used> used = new ArrayList<>();
  private Timeline[][] decoded;

  // Both are places in the transactions.
  private int nextToDecode;
  private int nextToTake;

  Valet(Worksite site, Outbox outbox, ByTransaction<Belonging> byTransaction, int[] transactions) {
    this.site = site;
    this.outbox = outbox;
    this.byTransaction = byTransaction;
    this.transactions = transactions;
    errandSize = site.assistant().errandSize();
    for (int i = 0; i < ERRANDS_UNDER_WAY; i++) {
      decodeAhead();
    }
  }

  /** The transaction's belongings, in the order of its list. It must have some. */
  Timeline[] take(int transaction) {
    while (true) {
      int place = nextToTake++;
      if (place % errandSize == 0) {
        encodeBehind(ERRANDS_UNDER_WAY);
        decodeAhead();
        decoded = decodings.remove().finish(site.runner());
      }
      if (transactions[place] == transaction) {
        return decoded[place % errandSize];
      }
    }
  }

  void giveBack(Belonging belonging, Entity entity) {
    used.add(new Used(belonging.lender(), belonging.ticket(), entity));
  }

  /** Leaves the assistant with nothing of this pass in hand. */
  void finish() {
    encodeBehind(0);
    decodings.forEach(Errand::cancel);
  }

  private void decodeAhead() {
    int from = nextToDecode;
    int to = Math.min(transactions.length, from + errandSize);
    nextToDecode = to;
    if (from < to) {
      decodings.add(site.assistant().offer(runner -> decode(runner, from, to)));
    }
  }

  private void encodeBehind(int mostUnderWay) {
    List<Used> handedOver = used;
    used = new ArrayList<>(handedOver.size());
    encodings.add(site.assistant().offer(runner -> encode(runner, handedOver)));
    while (encodings.size() > mostUnderWay) {
      for (Encoded encoded : encodings.remove().finish(site.runner())) {
        outbox.giveBack(encoded.lender, encoded.ticket, encoded.state);
      }
    }
  }

  // The rest may run on the assistant's thread.

  private Timeline[][] decode(Runner runner, int from, int to) {
    Timeline[][] all = new Timeline[to - from][];
    List<Timeline> own = new ArrayList<>();
    for (int place = from; place < to; place++) {
      int transaction = transactions[place];
      for (Belonging next = byTransaction.get(transaction); next != null; next = next.next()) {
        Timeline timeline = next.unpack(site.entityTypes(), transaction);
        timeline.decode(runner);
        own.add(timeline);
      }
      all[place - from] = own.toArray(Timeline[]::new);
      own.clear();
    }
    return all;
  }

  private static List<Encoded> encode(Runner runner, List<Used> used) {
    return used.stream()
        .map(each -> new Encoded(each.lender, each.ticket, runner.encode(each.entity)))
        .toList();
  }
}
