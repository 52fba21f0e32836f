package baton.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Date;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** An OpenID Connect issuer on loopback, with one key at a time. */
final class LocalIssuer implements AutoCloseable {
  static final String AUDIENCE = "shop";

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  final String url = "http://127.0.0.1:" + server.getAddress().getPort();
  private volatile ECKey key;

  /** Makes the entries of the published set from the JSON of the present key. */
  volatile UnaryOperator<String> listing = UnaryOperator.identity();

  LocalIssuer() throws IOException, JOSEException {
    rotate();
    serve(
        "/.well-known/openid-configuration",
        () -> "{\"issuer\":\"%s\",\"jwks_uri\":\"%s/keys\"}".formatted(url, url));
    serve("/keys", () -> "{\"keys\":[" + listing.apply(key.toPublicJWK().toJSONString()) + "]}");
    server.start();
  }

  void rotate() throws JOSEException {
    rotateTo(UUID.randomUUID().toString());
  }

  void rotateTo(String name) throws JOSEException {
    key = new ECKeyGenerator(Curve.P_256).keyID(name).generate();
  }

  JWSHeader.Builder header() {
    return new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID());
  }

  JWTClaimsSet.Builder claimsOf(String subject) {
    return new JWTClaimsSet.Builder()
        .issuer(url)
        .audience(AUDIENCE)
        .subject(subject)
        .expirationTime(Date.from(Instant.now().plusSeconds(3_600)));
  }

  String sign(JWTClaimsSet.Builder claims) throws JOSEException {
    return sign(header(), claims.build().toString());
  }

  String sign(JWSHeader.Builder header, String claims) throws JOSEException {
    JWSObject jwt = new JWSObject(header.build(), new Payload(claims));
    jwt.sign(new ECDSASigner(key));
    return jwt.serialize();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void serve(String path, Supplier<String> body) {
    server.createContext(
        path,
        exchange -> {
          byte[] bytes = body.get().getBytes(UTF_8);
          exchange.sendResponseHeaders(200, bytes.length);
          exchange.getResponseBody().write(bytes);
          exchange.close();
        });
  }
}
