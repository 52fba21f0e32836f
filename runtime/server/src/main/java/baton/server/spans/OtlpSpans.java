package baton.server.spans;

import baton.EffectIds;
import baton.engine.batch.RequestAnswer;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.waits.HostWait;
import baton.steps.PendingEffect;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Exports the spans of traces that callers have sampled. It begins no trace itself. */
public final class OtlpSpans implements Spans {
  /** Callers decide what is sampled, and each such call may cost a message to every member. */
  private static final int MAX_CALLS_A_SECOND = 200;

  private static final Duration EXPORT_DELAY = Duration.ofSeconds(1);
  private static final W3CTraceContextPropagator W3C = W3CTraceContextPropagator.getInstance();

  private static final class Headers implements TextMapGetter<Map<String, String>> {
    @Override
    public Iterable<String> keys(Map<String, String> headers) {
      return headers.keySet();
    }

    @Override
    public String get(Map<String, String> headers, String name) {
      return headers.get(name);
    }
  }

  private record TracedDelivery(Span span) implements Delivery {
    @Override
    public Map<String, String> headers() {
      return headersOf(span);
    }

    @Override
    public void end(boolean wasAccepted) {
      span.setStatus(wasAccepted ? StatusCode.UNSET : StatusCode.ERROR).end();
    }
  }

  private final Tracer tracer;
  private final TraceContexts contexts;
  private final BooleanSupplier hasReceivers;
  private final Supplier<Program> program;
  private long second;
  private int callsInSecond;

  /**
   * @param collector takes OTLP over HTTP
   * @param hasReceivers whether effects are delivered at all, and so need their requests' contexts
   * @param program gives null until the code is known
   */
  public OtlpSpans(
      URI collector,
      String workerName,
      TraceContexts contexts,
      BooleanSupplier hasReceivers,
      Supplier<Program> program) {
    this.program = program;
    this.contexts = contexts;
    this.hasReceivers = hasReceivers;
    var exporter = OtlpHttpSpanExporter.builder().setEndpoint(collector.toString()).build();
    Resource worker =
        Resource.builder()
            .put("service.name", "baton")
            .put("service.instance.id", workerName)
            .build();
    // The processor's queue has a bound, and drops what a slow collector does not take.
    tracer =
        SdkTracerProvider.builder()
            .addResource(worker)
            .addSpanProcessor(
                BatchSpanProcessor.builder(exporter).setScheduleDelay(EXPORT_DELAY).build())
            .build()
            .get("baton");
  }

  @Override
  public Consumer<SubmissionReply> arrived(Caller caller, String workflow, Submission.Call call) {
    String state = Objects.requireNonNullElse(caller.tracestate(), "");
    Context parent = contextOf(Map.of("traceparent", caller.traceparent(), "tracestate", state));
    if (!isSampled(parent) || !hasRoom()) {
      return _ -> {};
    }
    Span span =
        tracer
            .spanBuilder(workflow)
            .setParent(parent)
            .setSpanKind(SpanKind.SERVER)
            .setStartTimestamp(Instant.now().minusNanos(System.nanoTime() - caller.arrivedNanos()))
            .startSpan();
    if (!call.isRead()) {
      span.setAttribute("baton.request.id", call.requestId());
      if (hasReceivers.getAsBoolean() || !program.get().catalogue().runResults().isEmpty()) {
        contexts.expect(call.requestId(), headersOf(span));
      }
    }
    return reply -> {
      if (reply != null && reply.times() != null) {
        describe(span, CallStages.of(caller.arrivedNanos(), reply.times(), System.nanoTime()));
      }
      end(span, reply);
    };
  }

  private static void describe(Span span, CallStages stages) {
    span.setAttribute("baton.queue.millis", stages.queueMillis());
    span.setAttribute("baton.run.millis", stages.runMillis());
    span.setAttribute("baton.commit.millis", stages.commitMillis());
    span.setAttribute("baton.reply.millis", stages.replyMillis());
    if (stages.host() instanceof HostWait host) {
      span.setAttribute("baton.host.millis", host.millis());
      span.setAttribute("baton.host.attempts", host.attemptCount());
      span.setAttribute("baton.host.heavy", host.isHeavy());
      span.setAttribute("baton.host.object", host.object());
      span.setAttribute("baton.host.behind", host.workflow());
    }
  }

  private static void end(Span span, SubmissionReply reply) {
    String status = reply == null ? "retry" : reply.status().name().toLowerCase(Locale.ROOT);
    span.setAttribute("baton.status", status);
    if (reply != null
        && (reply.status() == SubmissionReply.Status.COMMITTED
            || reply.status() == SubmissionReply.Status.READ)) {
      span.setAttribute("baton.position", reply.position());
    } else {
      span.setStatus(StatusCode.ERROR, status);
    }
    span.end(Instant.now());
  }

  @Override
  public void ran(List<RequestAnswer> answers) {
    boolean expects = contexts.expectsAny();
    if (!expects && !contexts.followsAny()) {
      return;
    }
    for (RequestAnswer answer : answers) {
      if (!(answer.request().submission() instanceof Submission.Call call)
          || answer.reply() == null) {
        continue;
      } else if (InternalCall.isInternal(call.call())) {
        traceStretch(InternalCall.decode(call.call()), answer.reply());
      } else if (expects) {
        contexts.ran(call, answer.reply());
      }
    }
  }

  /** Gives a run's wake or answer a span, which marks the moment when it ran. */
  private void traceStretch(InternalCall call, SubmissionReply reply) {
    boolean isStretch = call instanceof InternalCall.Wake || call instanceof InternalCall.Answer;
    if (!isStretch
        || reply.isGap()
        || !(program.get() instanceof Program present
            && present.catalogue().isRun(call.typeName()))) {
      return;
    }
    Context parent = contextOf(contexts.nextStretchOf(call.key()));
    if (isSampled(parent)) {
      String cause =
          call instanceof InternalCall.Answer answer ? "answer to " + answer.effectName() : "wake";
      Span span =
          tracer
              .spanBuilder(call.typeName() + " " + cause)
              .setParent(parent)
              .setAttribute("baton.run", call.entity())
              .startSpan();
      contexts.stretchRan(reply, headersOf(span));
      end(span, reply);
    }
  }

  @Override
  public Delivery delivering(PendingEffect effect) {
    Context parent =
        contextOf(
            contexts.of(EffectIds.positionOf(effect.id()), EffectIds.timeMillisOf(effect.id())));
    if (!isSampled(parent)) {
      return Delivery.UNTRACED;
    }
    return new TracedDelivery(
        tracer
            .spanBuilder(effect.name())
            .setParent(parent)
            .setSpanKind(SpanKind.CLIENT)
            .setAttribute("baton.effect.id", effect.id())
            .startSpan());
  }

  private synchronized boolean hasRoom() {
    long now = System.nanoTime() / 1_000_000_000;
    if (now != second) {
      second = now;
      callsInSecond = 0;
    }
    return ++callsInSecond <= MAX_CALLS_A_SECOND;
  }

  private static boolean isSampled(Context context) {
    return Span.fromContext(context).getSpanContext().isSampled();
  }

  private static Context contextOf(Map<String, String> headers) {
    return W3C.extract(Context.root(), headers, new Headers());
  }

  private static Map<String, String> headersOf(Span span) {
    Map<String, String> headers = new HashMap<>();
    W3C.inject(Context.root().with(span), headers, Map::put);
    return headers;
  }
}
