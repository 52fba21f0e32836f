import baton.*;
import java.math.*;
import java.nio.charset.*;
import java.time.*;
import java.time.format.*;
import java.time.temporal.*;
import java.util.*;
import java.util.regex.*;
import java.util.stream.*;

public class Loops {
  static final class Mark extends Entity {
    Mark(String key) {
      super(key);
    }
  }

  /** The survey reads the clock and the meter when it is asked for this entity. */
  static void mark() {
    Entity.find(Mark.class, "");
  }

  /** Texts differ only at their ends, which makes comparing them slowest. */
  static String text(int length, int number) {
    return "1".repeat(length - 5) + (10_000 + number);
  }

  static BigInteger number(int digits) {
    return BigInteger.valueOf(7).pow(digits);
  }

  static ArrayList<String> texts(int count, int length) {
    ArrayList<String> texts = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      texts.add(text(length, i * 7919 % count));
    }
    return texts;
  }

  static HashMap<String, String> pairs(int count, int length) {
    HashMap<String, String> pairs = new HashMap<>();
    texts(count, length).forEach(text -> pairs.put(text, text));
    return pairs;
  }

  static Matcher matcher(int length) {
    Matcher matcher = Pattern.compile("([0-9])1*").matcher(text(length, 0));
    matcher.find();
    return matcher;
  }

  static ZonedDateTime time(int days) {
    return ZonedDateTime.of(2040, 1, 4, 10, 15, 30, 0, ZoneId.of("Europe/Paris")).plusDays(days);
  }
