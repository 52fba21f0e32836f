package baton.server.http.exchange;

import baton.server.http.backend.Backend;
import baton.server.http.backend.CallGroup;
import baton.steps.UnreadableState;
import baton.steps.calls.BadCall;
import baton.steps.calls.Catalogue;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request, from its first line to its response. It belongs to its connection's thread, except
 * for the work given to {@link #parse}.
 */
public final class HttpExchange {
  private static final Logger LOG = LoggerFactory.getLogger(HttpExchange.class);
  private static final Refusal NO_ROOM =
      Refusal.unavailable("this worker has no room for the reply");
  private static final AsciiString WAITED = AsciiString.cached("baton-waited");
  private static final byte[] NO_BODY = {};
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

  /** So that a client cannot tie up memory just by announcing a large body. */
  private static final int MAX_FIRST_BUFFER_BYTES = 32 << 10;

  /** About what the objects around a submission and its reply take while it is in flight. */
  private static final int SUBMISSION_OVERHEAD_BYTES = 256;

  /** The costliest values take about 0.1 µs a byte, so a body of this size takes milliseconds. */
  private static final int MAX_INLINE_PARSE_BYTES = 64 << 10;

  /** As much as W3C Trace Context asks to be passed on. */
  private static final int MAX_KEPT_HEADER_CHARS = 512;

  /** The number of requests bounds responses of this size. */
  private static final int ASSURED_RESPONSE_BYTES = 1 << 10;

  private static final int MAX_MILLIS_BETWEEN_TRIES = 100;

  /** Its headers are dropped once it has been routed. */
  public final HttpRequest head;

  /** The number of its connection. */
  public final long client;

  /** The request ID for a refusal to name, if there is one. */
  public String id;

  /** What its token may call and read. */
  public CallRights rights = CallRights.ALL;

  private Map<String, String> keptHeaders = Map.of();

  /** Whether that is a webhook's, which this worker has made. */
  public boolean hasWebhookId;

  /** Null unless its token is a signed-in user's. */
  public SignedInUser user;

  /** Whether its token is still good. A response that has no end must ask from time to time. */
  public BooleanSupplier isStillAdmitted = () -> true;

  /** The headers of W3C Trace Context, each null if it is absent or too long. */
  public String traceparent;

  public String tracestate;

  /** What to do if the worker takes too long to answer. */
  public Runnable onTimeout = () -> {};

  private final ScheduledExecutorService thread;
  private final Executor parsers;
  private final MemoryBudget budget;
  private final ResponseRoom room;
  private final ResponseWriter writer;
  private HttpRoute route;
  private long announcedBytes;
  private volatile byte[] body = NO_BODY;
  private int bodyLength;
  private boolean isPacked;
  private boolean hadByteOrderMark;
  private boolean hasKeptBody;
  private boolean isParsing;
  private long heldBytes;
  private List<byte[]> waitingReplies = List.of();
  private boolean isReleased;
  private boolean mayHaveRun;
  private long waitedMillis;
  private boolean acceptsLines;
  private boolean hasSentPart;
  private long arrivedNanos;
  private CallGroup handed;
  private volatile boolean isAbandoned;
  private volatile Future<?> timer;
  private Response response;

  public HttpExchange(
      HttpRequest head,
      long client,
      ScheduledExecutorService thread,
      Executor parsers,
      MemoryBudget budget,
      ResponseRoom room,
      ResponseWriter writer) {
    this.head = head;
    this.client = client;
    this.thread = thread;
    this.parsers = parsers;
    this.budget = budget;
    this.room = room;
    this.writer = writer;
  }

  /** The router throws a {@link Refusal} if it has no route for this client. */
  public void begin(Function<HttpExchange, HttpRoute> router) {
    try {
      route = router.apply(this);
      announcedBytes = HttpUtil.getContentLength(head, (long) route.maxBodyBytes());
      checkLength(announcedBytes);
      isPacked = GzipBodies.isAnnounced(head.headers());
      waitedMillis = waitedMillisIn(head.headers().get(WAITED));
      if (route.accessLevel() != AccessLevel.ANYONE) {
        hold(2L * head.uri().length()); // The path, and the key in it.
      }
    } catch (RuntimeException e) {
      refuse(e);
    }
    traceparent = shortHeader("traceparent");
    tracestate = traceparent == null ? null : shortHeader("tracestate");
    acceptsLines = head.headers().containsValue(HttpHeaderNames.ACCEPT, Response.JSON_LINES, true);
    head.headers().clear();
  }

  private static long waitedMillisIn(String header) {
    try {
      return header == null ? 0 : Integer.toUnsignedLong(Integer.parseUnsignedInt(header));
    } catch (NumberFormatException _) {
      throw Refusal.malformed("Baton-Waited must be a whole number of milliseconds, below 2^32");
    }
  }

  /** How long ago its client says that it first sent these calls. */
  public long waitedMillis() {
    return waitedMillis;
  }

  /** Whether its client asked for {@link Response#JSON_LINES}. */
  public boolean acceptsLines() {
    return acceptsLines;
  }

  /**
   * The head loses its headers once the request is admitted, since they take memory that nobody
   * counts. So a handler gets only those that were kept before then.
   */
  public void keepHeaders(List<String> names) {
    keptHeaders = new HashMap<>();
    names.forEach(name -> keptHeaders.put(name, head.headers().get(name)));
  }

  /** Null if it is missing or was not kept. */
  public String keptHeader(String name) {
    return keptHeaders.get(name);
  }

  private String shortHeader(String name) {
    String value = head.headers().get(name);
    return value == null || value.length() > MAX_KEPT_HEADER_CHARS ? null : value;
  }

  /** Once there is a response, the rest of the body is read only to be dropped. */
  public void append(ByteBuf chunk, boolean isLast) {
    if (response != null) {
      return;
    }
    try {
      int length = bodyLength + chunk.readableBytes();
      checkLength(length);
      if (length > body.length) {
        long roomy = isLast ? length : Math.max(MAX_FIRST_BUFFER_BYTES, 2L * length);
        int capacity = (int) Math.max(length, Math.min(announcedBytes, roomy));
        hold(capacity - body.length);
        body = Arrays.copyOf(body, capacity);
      }
      chunk.readBytes(body, bodyLength, chunk.readableBytes());
      bodyLength = length;
    } catch (Refusal e) {
      refuse(e);
    }
  }

  /** The body has all arrived. */
  public void run() {
    arrivedNanos = System.nanoTime();
    continueWith(isPacked && bodyLength > 0 ? this::unpackAndHandle : this::handle);
    dropBodyUnlessNeeded();
  }

  /**
   * Even a short body may unpack to megabytes, so that is never done on the connection's thread.
   */
  private void unpackAndHandle() {
    parseElsewhere(
        () -> GzipBodies.unpack(body, bodyLength, route.maxBodyBytes(), this::hold),
        unpacked -> {
          body = unpacked.array();
          bodyLength = unpacked.limit();
          handle();
        });
  }

  /**
   * To a signed-in user, a workflow that is not marked does not exist. That depends on the code, so
   * it is a {@link BadCall}, which is doubted like any other that a deploy could explain.
   */
  public void requireOpenToUser(Catalogue catalogue, String className, String method) {
    if (user != null && !catalogue.signedInNames().contains(className + "." + method)) {
      throw SignedInUser.unknownWorkflow(className + "." + method);
    }
  }

  /** The ID under which the cluster knows a request that its client names so. */
  public String storedId(String clientsId) {
    return user == null ? clientsId : user.storedId(clientsId);
  }

  /** Whether a call under that ID would use up one that is a webhook's or a user's. */
  public boolean isReserved(String clientsId, Catalogue catalogue) {
    return user == null && !hasWebhookId && DerivedIds.isReserved(clientsId, catalogue);
  }

  /** Throws a 401 if its token has been revoked since its head arrived. */
  public void requireAdmitted() {
    if (!isStillAdmitted.getAsBoolean()) {
      throw new Refusal(Refusal.Kind.UNAUTHORIZED, "the token no longer allows this");
    }
  }

  /** Whether one came before the {@link #body}, which never has it. */
  public boolean hadByteOrderMark() {
    return hadByteOrderMark;
  }

  private void handle() {
    requireAdmitted();
    int mark = BYTE_ORDER_MARK.length;
    if (bodyLength >= mark && Arrays.equals(body, 0, mark, BYTE_ORDER_MARK, 0, mark)) {
      hadByteOrderMark = true;
      bodyLength -= mark;
      System.arraycopy(body, mark, body, 0, bodyLength);
    }
    route.handler().accept(this);
  }

  /**
   * Runs work that reads the body, and gives its result to {@code next} on the connection's thread.
   * A large body is read on another thread, so that it does not hold up other connections. The work
   * may only read the body and what was kept of the head, and call {@link #hold}.
   */
  public <T> void parse(Supplier<T> work, Consumer<T> next) {
    if (bodyLength <= MAX_INLINE_PARSE_BYTES) {
      next.accept(work.get());
    } else {
      parseElsewhere(work, next);
    }
  }

  private <T> void parseElsewhere(Supplier<T> work, Consumer<T> next) {
    isParsing = true;
    onTimeout = () -> refuse(Refusal.unavailable("this worker is overloaded"));
    var _ =
        CompletableFuture.supplyAsync(work, parsers)
            .whenComplete((result, failure) -> continueLater(() -> parsed(result, failure, next)));
  }

  private <T> void parsed(T result, Throwable failure, Consumer<T> next) {
    isParsing = false;
    onTimeout = () -> {};
    if (failure != null) {
      throw failure.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(failure);
    }
    next.accept(result);
    dropBodyUnlessNeeded();
  }

  private void dropBodyUnlessNeeded() {
    if (!hasKeptBody && !isParsing) {
      body = NO_BODY;
    }
  }

  /** Keeps the body until the response. */
  public void keepBody() {
    hasKeptBody = true;
  }

  public boolean hasKeptBody() {
    return hasKeptBody;
  }

  /** Good up to {@link #bodyLength}, and unless it is kept, only until it has been parsed. */
  public byte[] body() {
    return body;
  }

  public int bodyLength() {
    return bodyLength;
  }

  public long arrivedNanos() {
    return arrivedNanos;
  }

  /** Charges memory to this request until it is answered, or throws a {@link Refusal}. */
  public synchronized void hold(long bytes) {
    if (isReleased) {
      throw Refusal.unavailable("the request has ended"); // This stops a parser's work on it.
    }
    if (!budget.take(bytes, heldBytes + bytes)) {
      if (budget.couldEverHold(heldBytes + bytes)) {
        throw Refusal.unavailable("this worker is overloaded");
      }
      // A 413 says that it never ran, but this may be the retry of what a larger worker took.
      throw budget.couldAnyWorkerHold(heldBytes + bytes)
          ? Refusal.unavailable("this worker's heap needs smaller batches, under the same IDs")
          : new Refusal(Refusal.Kind.TOO_LARGE, "this worker's heap needs smaller requests");
    }
    heldBytes += bytes;
  }

  /** Returns whether the worker took the call group, which a timeout then completes. */
  public boolean hand(CallGroup callGroup, Backend backend) {
    hold((long) SUBMISSION_OVERHEAD_BYTES * callGroup.submissions().size());
    onTimeout = callGroup::retryRest;
    handed = callGroup;
    callGroup.setWaitedMillis(waitedMillis);
    if (isAbandoned) {
      callGroup.abandon();
    }
    return backend.submit(callGroup);
  }

  /** Its client seems to have gone, so a busy worker may refuse it. It still gets a response. */
  public void abandon() {
    isAbandoned = true;
    if (handed != null) {
      handed.abandon();
    }
  }

  /** False once it has been abandoned, or has a response. Any thread may call this. */
  public boolean isAwaited() {
    return !isAbandoned;
  }

  /** Some of its calls have run or may run, so it can no longer be rejected as a whole. */
  public void noteMayHaveRun() {
    mayHaveRun = true;
  }

  /** Null until there is one. */
  public Response response() {
    return response;
  }

  /**
   * Sends a part of a 200's body ahead of the response, and returns true, if it can leave at once.
   * So a client that does not read holds one part at most.
   *
   * @param bytes about how large the part will be
   */
  public boolean sendsPart(long bytes, Supplier<Response> maker) {
    long reservedBytes = bytes <= ASSURED_RESPONSE_BYTES ? 0 : bytes;
    if (!writer.takesPart(this) || (reservedBytes > 0 && !room.reserve(reservedBytes))) {
      return false;
    }
    try {
      writer.writePart(this, maker.get());
      hasSentPart = true;
    } finally {
      if (reservedBytes > 0) {
        room.made(reservedBytes);
      }
    }
    return true;
  }

  public boolean hasSentPart() {
    return hasSentPart;
  }

  /** Sets the response, unless there is one already. After a part, a refusal only ends the body. */
  public void respond(Response first) {
    if (response == null) {
      response = hasSentPart && first.status() != 200 ? Response.lines(NO_BODY, 0) : first;
      isAbandoned = true;
      body = NO_BODY;
      onTimeout = () -> {}; // It would keep the call group, with all its replies.
      if (handed != null) {
        handed.abandon();
        handed = null;
      }
      if (timer != null) {
        timer.cancel(false); // It would wake the thread for nothing.
      }
      release();
      writer.responded(this);
    }
  }

  private synchronized void release() {
    isReleased = true;
    budget.giveBack(heldBytes);
    stopWaitingForRoom();
  }

  /**
   * Like {@link #continueLater}, for a step that copies those replies into a response. It waits
   * until there is room for that, since thousands of readers may share one large reply.
   */
  public void continueWithRoom(Supplier<List<byte[]>> replyBodies, Runnable step) {
    continueLater(
        () -> {
          List<byte[]> replies = replyBodies.get();
          long bytes = replies.stream().mapToLong(reply -> reply.length).sum();
          if (bytes <= ASSURED_RESPONSE_BYTES) {
            step.run();
          } else if (!runsInRoom(bytes, step)) {
            if (!budget.takeShared(replies)) {
              throw NO_ROOM;
            }
            waitingReplies = replies;
            onTimeout = () -> refuse(NO_ROOM);
            awaitRoom(bytes, step, 1);
          }
        });
  }

  private void awaitRoom(long bytes, Runnable step, int maxMillis) {
    Runnable retry =
        () -> {
          if (!runsInRoom(bytes, step)) {
            awaitRoom(bytes, step, Math.min(2 * maxMillis, MAX_MILLIS_BETWEEN_TRIES));
          }
        };
    int millis = 1 + ThreadLocalRandom.current().nextInt(maxMillis);
    continueAfter(TimeUnit.MILLISECONDS.toNanos(millis), retry);
  }

  /** Like {@link #continueLater}, after that time. */
  public void continueAfter(long nanos, Runnable step) {
    try {
      timer = thread.schedule(() -> continueWith(step), nanos, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException e) {
      LOG.debug("A reply waited until the HTTP server had closed.");
    }
  }

  private boolean runsInRoom(long bytes, Runnable step) {
    if (!room.reserve(bytes)) {
      return false;
    }
    try {
      stopWaitingForRoom();
      step.run();
    } finally {
      room.made(bytes);
    }
    return true;
  }

  private void stopWaitingForRoom() {
    if (!waitingReplies.isEmpty()) {
      budget.giveBackShared(waitingReplies);
      waitingReplies = List.of();
    }
  }

  /** Any thread may call this. The response is made on the connection's. */
  public void respondLater(Supplier<Response> maker) {
    continueLater(() -> respond(maker.get()));
  }

  /** Any thread may call this. The step runs on the connection's, unless there is a response. */
  public void continueLater(Runnable step) {
    try {
      thread.execute(() -> continueWith(step));
    } catch (RejectedExecutionException e) {
      LOG.debug("A reply came after the HTTP server had closed.");
    }
  }

  private void continueWith(Runnable step) {
    try {
      if (response == null) {
        step.run();
      }
    } catch (RuntimeException e) {
      refuse(e);
    }
  }

  public void refuse(RuntimeException reason) {
    Refusal refusal =
        switch (reason) {
          case Refusal known -> known;
          case BadCall call -> Refusal.of(call);
          case UnreadableState state -> new Refusal(Refusal.Kind.CONFLICT, state.getMessage());
          default -> {
            LOG.error("Failed to handle an HTTP request.", reason);
            yield Refusal.unavailable("this worker failed");
          }
        };
    if (mayHaveRun && refusal.kind != Refusal.Kind.UNAVAILABLE) {
      refusal = Refusal.unavailable("it may or may not have run, but " + refusal.getMessage());
    }
    respond(Response.refusing(id, refusal));
  }

  private void checkLength(long bytes) {
    if (bytes > route.maxBodyBytes()) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE, "the body is over " + route.maxBodyBytes() + " bytes");
    }
  }
}
