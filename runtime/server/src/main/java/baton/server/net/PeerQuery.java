package baton.server.net;

import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.port.ClusterMember;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One kind of question that a worker puts to all members for an operator, and that each answers
 * with a list. It is both ends of the exchange, and is for any thread.
 */
public final class PeerQuery<Q, T> {
  private static final Duration USUAL_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The form of the peer messages.
   *
   * @param questionTag a magic number that begins a question, and no peer message of the engine
   * @param answerTag the same for an answer
   */
  public record Format<Q, T>(
      long questionTag, long answerTag, ProtoCodec<Q> question, ProtoCodec<T> item) {}

  /** Gives this worker's own items. */
  public interface Responder<Q, T> {
    /** It may answer later, or never. */
    void respond(Q question, Consumer<List<T>> answer);
  }

  /** The items of all who answered in time, and the names of the others. */
  public record Answers<T>(List<T> items, List<String> silentWorkers) {}

  private record OpenQuery(long number, String address) {}

  private final Format<Q, T> format;
  private final Responder<Q, T> responder;
  private final ClusterMember self;
  private final BiConsumer<String, byte[]> sender;
  private final AtomicLong numbers = new AtomicLong();

  /** Each belongs to an HTTP request, and those are bounded. */
  private final Map<OpenQuery, CompletableFuture<List<T>>> open = new ConcurrentHashMap<>();

  /** Any thread may use the sender. */
  public PeerQuery(
      Format<Q, T> format,
      Responder<Q, T> responder,
      ClusterMember self,
      BiConsumer<String, byte[]> sender) {
    this.format = format;
    this.responder = responder;
    this.self = self;
    this.sender = sender;
  }

  public CompletableFuture<Answers<T>> ask(List<ClusterMember> members, Q question) {
    return ask(members, question, USUAL_TIMEOUT);
  }

  public CompletableFuture<Answers<T>> ask(
      List<ClusterMember> members, Q question, Duration timeout) {
    long number = numbers.incrementAndGet();
    ByteWriter out = new ByteWriter().writeLong(format.questionTag).writeLong(number);
    byte[] peerMessage = out.writeBytes(format.question.encode(question)).toByteArray();
    Map<String, CompletableFuture<List<T>>> answersByName = new LinkedHashMap<>();
    for (ClusterMember member : members) {
      answersByName.put(member.name(), expect(new OpenQuery(number, member.address()), timeout));
      send(member.address(), peerMessage);
    }
    // The last answer comes on the thread that answers pings, which must not do the merging.
    return CompletableFuture.allOf(answersByName.values().toArray(CompletableFuture[]::new))
        .thenApplyAsync(_ -> merge(answersByName));
  }

  /** Returns false if the peer message is neither a question of this kind nor an answer to one. */
  public boolean receive(String fromAddress, byte[] peerMessage) {
    ByteReader in = new ByteReader(peerMessage);
    long tag = peerMessage.length < 2 * Long.BYTES ? 0 : in.readLong();
    if (tag == format.questionTag) {
      long number = in.readLong();
      responder.respond(
          format.question.decode(in.readBytes()),
          items -> send(fromAddress, encode(number, items)));
    } else if (tag == format.answerTag
        && open.get(new OpenQuery(in.readLong(), fromAddress))
            instanceof CompletableFuture<List<T>> answer) {
      List<T> items = new ArrayList<>();
      while (in.hasMore()) {
        items.add(format.item.decode(in.readBytes()));
      }
      answer.complete(items);
    }
    return tag == format.questionTag || tag == format.answerTag;
  }

  /** Completes with null if no answer comes in time. */
  private CompletableFuture<List<T>> expect(OpenQuery query, Duration timeout) {
    CompletableFuture<List<T>> answer = new CompletableFuture<>();
    open.put(query, answer);
    return answer
        .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> open.remove(query));
  }

  private void send(String address, byte[] peerMessage) {
    if (address.equals(self.address())) {
      receive(address, peerMessage);
    } else {
      sender.accept(address, peerMessage);
    }
  }

  private byte[] encode(long number, List<T> items) {
    ByteWriter out = new ByteWriter().writeLong(format.answerTag).writeLong(number);
    items.forEach(item -> out.writeBytes(format.item.encode(item)));
    return out.toByteArray();
  }

  private Answers<T> merge(Map<String, CompletableFuture<List<T>>> answersByName) {
    List<T> items = new ArrayList<>();
    List<String> silent = new ArrayList<>();
    answersByName.forEach(
        (name, answer) -> {
          if (answer.join() == null) {
            silent.add(name);
          } else {
            items.addAll(answer.join());
          }
        });
    return new Answers<>(items, silent);
  }
}
