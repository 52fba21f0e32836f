package baton.workloads.tickets;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** What the audit needs of a purchase's result. A tree of it would double a driver's cost. */
final class ReceiptFields {
  final List<Integer> seats = new ArrayList<>(Events.SEATS_PER_ORDER);
  boolean isDeclined;
  boolean hasHold;
  int section;
  long cents;

  private ReceiptFields() {}

  /** Reads the value that begins at the parser's current token, which may be no receipt at all. */
  static ReceiptFields read(JsonParser json) throws IOException {
    ReceiptFields receipt = new ReceiptFields();
    receipt.readFields(json);
    return receipt;
  }

  private void readFields(JsonParser json) throws IOException {
    if (json.currentToken() != JsonToken.START_OBJECT) {
      json.skipChildren();
      return;
    }
    for (String field; (field = json.nextFieldName()) != null; json.skipChildren()) {
      JsonToken value = json.nextToken();
      switch (field) {
        case "declined" -> isDeclined = value != JsonToken.VALUE_NULL;
        case "hold" -> {
          hasHold = true;
          readFields(json);
        }
        case "section" -> section = json.getIntValue();
        case "cents" -> cents = json.getLongValue();
        case "seats" -> {
          while (json.nextToken() != JsonToken.END_ARRAY) {
            seats.add(json.getIntValue());
          }
        }
        default -> {}
      }
    }
  }
}
