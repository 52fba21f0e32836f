import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.interfaces.RSAPublicKey;

/**
 * Times single calls to `baton dev` with a call token and with users' tokens, in turn. From the root:
 * java journal/prototypes/SignedInRate.java [USERS [CONNECTIONS [SECONDS]]]
 */
static final String APPLICATION = """
    import baton.*;
    public class Purse extends Entity {
      long count;
      Purse(String key) { super(key); }
      long add() { return ++count; }
      @Workflow public static void open(int users) { for (int i = 0; i < 1000; i++) new Purse("user-" + (users + i)); }
      @Workflow public static long named(String user) { return get(Purse.class, user).add(); }
      @Workflow(signedIn = true) public static long own() { return get(Purse.class, Request.caller().subject()).add(); }
    }
    """;
static final String CALL_TOKEN = "c".repeat(64);
static final int PORT = 18_080;
static final int PIPELINE = 64;

void main(String[] arguments) throws Exception {
  int users = arguments.length > 0 ? Integer.parseInt(arguments[0]) : 10_000;
  int connections = arguments.length > 1 ? Integer.parseInt(arguments[1]) : 32;
  int seconds = arguments.length > 2 ? Integer.parseInt(arguments[2]) : 5;
  KeyPair key = newKey();
  HttpServer issuer = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
  String url = "http://127.0.0.1:" + issuer.getAddress().getPort();
  byte[] modulus = ((RSAPublicKey) key.getPublic()).getModulus().toByteArray();
  byte[] document = """
      {"issuer":"%s","jwks_uri":"%s/keys","keys":[{"kty":"RSA","kid":"k","e":"AQAB","n":"%s"}]}"""
      .formatted(url, url, base64(Arrays.copyOfRange(modulus, 1, modulus.length))).getBytes();
  issuer.createContext("/", exchange -> {
    exchange.sendResponseHeaders(200, document.length);
    exchange.getResponseBody().write(document);
    exchange.close();
  });
  issuer.start();
  Path folder = Files.createTempDirectory("signed-in-rate");
  Files.writeString(Files.createDirectory(folder.resolve("app")).resolve("Purse.java"), APPLICATION);
  var builder = new ProcessBuilder("bin/baton", "dev", folder + "/app", "--dir", folder + "/data", "--port", "" + PORT,
      "--oidc-issuer", url, "--oidc-audience", "shop").redirectErrorStream(true).redirectOutput(folder.resolve("output").toFile());
  builder.environment().put("BATON_CALL_TOKEN", CALL_TOKEN);
  Process worker = builder.start();
  try {
    List<String> own = IntStream.range(0, users).parallel().mapToObj(i -> head("own", tokenOf(key, url, "user-" + i), "[]")).toList();
    List<String> named = IntStream.range(0, users).mapToObj(i -> head("named", CALL_TOKEN, "[\"user-" + i + "\"]")).toList();
    while (worker.isAlive() && !Files.readString(folder.resolve("output")).contains("Serving")) Thread.sleep(100);
    for (int first = 0; first < users; first += 1_000) send(List.of(head("open", CALL_TOKEN, "[" + first + "]")), 1, 0);
    for (int round = -2; round < 3; round++) {
      System.out.println((round < 0 ? "warm-up" : "round  ") + "  call token " + time(worker, named, connections, seconds)
          + "  signed in " + time(worker, own, connections, seconds));
    }
  } finally {
    worker.destroyForcibly().waitFor();
    issuer.stop(0);
    new ProcessBuilder("rm", "-r", folder.toString()).start().waitFor();
  }
}

String time(Process worker, List<String> requests, int connections, int seconds) throws Exception {
  long cpuBefore = worker.info().totalCpuDuration().orElseThrow().toNanos();
  long began = System.nanoTime();
  long count = 0;
  try (var threads = Executors.newFixedThreadPool(connections)) {
    Callable<Long> task = () -> send(requests, PIPELINE, seconds);
    for (Future<Long> each : threads.invokeAll(Collections.nCopies(connections, task))) count += each.get();
  }
  long cpu = worker.info().totalCpuDuration().orElseThrow().toNanos() - cpuBefore;
  return "%7.0f/s %5.1f us".formatted(count * 1e9 / (System.nanoTime() - began), cpu / 1e3 / count);
}

/** Returns how many committed. Each reply's body has one closing brace, which ends it. */
long send(List<String> requests, int pipeline, int seconds) throws IOException {
  long count = 0;
  long end = System.nanoTime() + seconds * 1_000_000_000L;
  var random = ThreadLocalRandom.current();
  byte[] buffer = new byte[1 << 16];
  try (Socket socket = new Socket("127.0.0.1", PORT)) {
    socket.setTcpNoDelay(true);
    do {
      StringBuilder text = new StringBuilder();
      for (int i = 0; i < pipeline; i++) {
        String request = requests.get(random.nextInt(requests.size()));
        int line = request.indexOf('\n') + 1;
        UUID id = new UUID(System.currentTimeMillis() << 16 | 0x7000, random.nextLong() >>> 2 | 2L << 62);
        text.append(request, 0, line).append("Idempotency-Key: ").append(id).append("\r\n").append(request, line, request.length());
      }
      socket.getOutputStream().write(text.toString().getBytes());
      for (int left = pipeline; left > 0; ) {
        String replies = new String(buffer, 0, socket.getInputStream().read(buffer), StandardCharsets.ISO_8859_1);
        if (replies.contains("\"error\"")) throw new IOException(replies);
        for (int at = -1; (at = replies.indexOf('}', at + 1)) >= 0; ) left--;
      }
      count += pipeline;
    } while (System.nanoTime() < end);
  }
  return count;
}

String head(String workflow, String token, String body) {
  return "POST /v1/call/Purse/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
      .formatted(workflow, token, body.length(), body);
}

KeyPair newKey() throws Exception {
  var generator = KeyPairGenerator.getInstance("RSA");
  generator.initialize(2_048);
  return generator.generateKeyPair();
}

String tokenOf(KeyPair key, String issuer, String subject) {
  String claims = """
      {"iss":"%s","aud":"shop","sub":"%s","exp":%d,"email":"%2$s@shop.test","scope":"openid email","roles":["member"]}"""
      .formatted(issuer, subject, Instant.now().getEpochSecond() + 3_600);
  String signed = base64("{\"alg\":\"RS256\",\"kid\":\"k\"}".getBytes()) + "." + base64(claims.getBytes());
  try {
    Signature signature = Signature.getInstance("SHA256withRSA");
    signature.initSign(key.getPrivate());
    signature.update(signed.getBytes());
    return signed + "." + base64(signature.sign());
  } catch (GeneralSecurityException impossible) {
    throw new IllegalStateException(impossible);
  }
}

String base64(byte[] bytes) {
  return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
}
