package baton.compiler.library;

import java.util.Enumeration;
import java.util.NoSuchElementException;
import java.util.Objects;

/**
 * Takes the place of the JDK's class of this name, which hides its text, so that nothing could tell
 * what a call had read. The loops here are counted like the application's.
 */
public class StringTokenizer implements Enumeration<Object> {
  private final String text;
  private final boolean returnsDelimiters;
  private String delimiters;
  private int position;

  public StringTokenizer(String text) {
    this(text, " \t\n\r\f");
  }

  public StringTokenizer(String text, String delimiters) {
    this(text, delimiters, false);
  }

  public StringTokenizer(String text, String delimiters, boolean returnsDelimiters) {
    this.text = Objects.requireNonNull(text);
    this.delimiters = delimiters;
    this.returnsDelimiters = returnsDelimiters;
  }

  public boolean hasMoreTokens() {
    return batonStartOfToken(position) < text.length();
  }

  public String nextToken() {
    position = batonStartOfToken(position);
    if (position == text.length()) {
      throw new NoSuchElementException();
    }
    int start = position;
    position = batonEndOfToken(start);
    return text.substring(start, position);
  }

  public String nextToken(String newDelimiters) {
    delimiters = newDelimiters;
    return nextToken();
  }

  @Override
  public boolean hasMoreElements() {
    return hasMoreTokens();
  }

  @Override
  public Object nextElement() {
    return nextToken();
  }

  public int countTokens() {
    int count = 0;
    for (int at = batonStartOfToken(position);
        at < text.length();
        at = batonStartOfToken(batonEndOfToken(at))) {
      count++;
    }
    return count;
  }

  private int batonStartOfToken(int from) {
    Objects.requireNonNull(delimiters);
    return returnsDelimiters ? from : batonSkip(from, true);
  }

  private int batonEndOfToken(int start) {
    int end = batonSkip(start, false);
    return end > start ? end : text.offsetByCodePoints(start, 1);
  }

  private int batonSkip(int from, boolean skipsDelimiters) {
    int at = from;
    while (at < text.length()) {
      int character = text.codePointAt(at);
      if ((delimiters.indexOf(character) >= 0) != skipsDelimiters) {
        break;
      }
      at += Character.charCount(character);
    }
    return at;
  }
}
