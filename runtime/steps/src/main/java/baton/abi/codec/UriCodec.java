package baton.abi.codec;

import java.net.URI;

/**
 * A URI is stored as its text. But {@code relativize} can give a path such as {@code id:42} or
 * {@code 12:30}, whose text parses as another URI, or as none. That is marked, and is made again by
 * {@code relativize}.
 */
final class UriCodec {
  /** No URI has this character. */
  private static final String RELATIVE = "|";

  private static final URI ROOT = URI.create("/");

  private UriCodec() {}

  static void write(ValueWriter out, URI uri) {
    String text = uri.toString();
    if (givesBack(text, uri)) {
      out.writeParsedText(text);
    } else if (givesBack(RELATIVE + text, uri)) {
      out.writeParsedText(RELATIVE + text);
    } else {
      out.refuse(uri, "URI that its text does not give back");
    }
  }

  static URI read(ValueReader in) {
    String text = in.read();
    try {
      return parse(text);
    } catch (IllegalArgumentException storedWithoutTheMark) {
      in.noteEarlierForm(); // Version 0.2.0 did that.
      return parse(RELATIVE + text);
    }
  }

  private static boolean givesBack(String text, URI uri) {
    try {
      URI parsed = parse(text);
      return parsed.equals(uri) && parsed.toString().equals(uri.toString());
    } catch (IllegalArgumentException malformed) {
      return false;
    }
  }

  private static URI parse(String text) {
    return text.startsWith(RELATIVE)
        ? ROOT.relativize(URI.create("/" + text.substring(RELATIVE.length())))
        : URI.create(text);
  }
}
