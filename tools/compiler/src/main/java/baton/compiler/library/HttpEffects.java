package baton.compiler.library;

import baton.Http;
import baton.HttpEffect;
import baton.abi.run.TimersAndEffects;
import java.util.Objects;

/** What {@code send} uses in an application that has an {@link HttpEffect}. */
public final class HttpEffects {
  private HttpEffects() {}

  /** The effect's JSON, which is one line, and then its request if it makes its own. */
  public static String bodyOf(Object effect) {
    if (!(effect instanceof HttpEffect<?> own)) {
      return TimersAndEffects.jsonOf(effect);
    }
    Http request = Objects.requireNonNull(own.request(), "request()");
    String text = TimersAndEffects.textOfRequest(request.parts());
    String json = TimersAndEffects.jsonOf(effect);
    Object body = request.jsonBody();
    return json + "\n" + text + (body == null ? "" : TimersAndEffects.jsonOfValue(body));
  }
}
