package tpcc;

/** How entities are named. Districts, customers and items are numbered from zero. */
final class Keys {
  private Keys() {}

  static String district(String warehouseId, int district) {
    return warehouseId + ".d" + district;
  }

  static String customer(String districtId, int customer) {
    return districtId + ".c" + customer;
  }

  static String order(String districtId, int order) {
    return districtId + ".o" + order;
  }

  static String stock(String warehouseId, String itemId) {
    return warehouseId + "." + itemId;
  }
}
