package baton.engine.cluster.batching;

import baton.engine.batch.Batch;
import baton.engine.batch.Piece;
import baton.engine.cluster.wire.Channel;
import baton.engine.cluster.wire.Message.Offer;
import baton.engine.cluster.wire.Message.Open;
import baton.engine.cluster.wire.Message.Want;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A worker's part in forming batches: it adds up its subtree's offers, and divides its grant. */
public final class Sealer {
  private final Channel channel;
  private final Admission admission;
  private final Scribe scribe;
  private final Agenda agenda;

  /** This worker, and then its children. */
  private final List<Integer> branches = new ArrayList<>();

  private final int[] offers;
  private int missingOffers;
  private boolean needsCut;
  private long sealNumber;
  private long wantedAfterSeal = -1;

  public Sealer(Channel channel, Admission admission, Scribe scribe, Agenda agenda) {
    this.channel = channel;
    this.admission = admission;
    this.scribe = scribe;
    this.agenda = agenda;
    branches.add(channel.self());
    branches.addAll(channel.children());
    offers = new int[branches.size()];
  }

  /** Asks for another seal if this worker has something for it. */
  public void flush() {
    if (admission.hasUnoffered()) {
      want(sealNumber);
    }
  }

  /** Passes up only the first want after each seal. */
  public void want(long afterSeal) {
    if (afterSeal > wantedAfterSeal) {
      wantedAfterSeal = afterSeal;
      channel.sendUp(new Want(afterSeal));
    }
  }

  public void seal(long nextNumber, boolean ownNeedsCut) {
    needsCut = false;
    sealNumber = nextNumber;
    missingOffers = branches.size();
    offered(channel.self(), new Offer(admission.offer(), ownNeedsCut));
  }

  public void offered(int worker, Offer offer) {
    offers[branches.indexOf(worker)] = offer.count();
    needsCut |= offer.needsCut();
    if (--missingOffers == 0) {
      channel.sendUp(new Offer(Arrays.stream(offers).sum(), needsCut));
    }
  }

  public void open(Open open) {
    int[] grants = divide(open.grantCount(), offers);
    Map<Integer, Integer> groupCounts = new HashMap<>();
    for (int i = 0; i < grants.length; i++) {
      groupCounts.merge(channel.tree().scribeOf(branches.get(i)), grants[i], Integer::sum);
    }
    long position = open.grantStart() + grants[0];
    for (int i = 1; i < grants.length; position += grants[i++]) {
      int child = branches.get(i);
      int groupCount = groupCounts.get(channel.tree().scribeOf(child));
      channel.send(
          child,
          new Open(
              open.span(), open.endPosition(), open.limits(), position, grants[i], groupCount));
    }
    Piece piece = new Piece(open.grantStart(), admission.take(grants[0]));
    if (grants[0] > 0) {
      int groupCount = grants.length == 1 ? open.groupCount() : groupCounts.get(channel.self());
      scribe.contribute(open, piece, groupCount);
    }
    Batch batch = new Batch(List.of(open.span()), open.endPosition(), open.limits(), Set.of());
    agenda.run(batch, grants[0] > 0 ? List.of(piece) : List.of());
  }

  /** In proportion to the offers, after one each, so that a small offer is never starved. */
  static int[] divide(int total, int[] offers) {
    int[] grants = new int[offers.length];
    long left = total;
    long unmet = 0;
    for (int i = 0; i < offers.length; i++) {
      grants[i] = offers[i] > 0 && left > 0 ? 1 : 0;
      left -= grants[i];
      unmet += offers[i] - grants[i];
    }
    for (int i = 0; i < offers.length && left > 0; i++) {
      long asked = offers[i] - grants[i];
      long more = asked * left / unmet;
      grants[i] += (int) more;
      left -= more;
      unmet -= asked;
    }
    return grants;
  }
}
