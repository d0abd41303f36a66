package org.tallyrun;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Cash or a security.
 *
 * @param decimals how many digits of an amount are after the decimal point
 */
public record Asset(AssetId id, String symbol, int decimals, PartyId issuer) {
  /**
   * So many whole units, such as 523.00 dollars.
   *
   * @throws IllegalArgumentException if that would take rounding, or is out of range
   */
  public Amount amount(BigDecimal whole) {
    BigDecimal units = whole.movePointRight(decimals);
    if (units.stripTrailingZeros().scale() > 0) {
      throw new IllegalArgumentException(whole + " has more decimals than " + symbol + " has");
    }
    return new Amount(units.toBigIntegerExact());
  }

  /**
   * The same from text, such as {@code "523.00"}.
   *
   * @throws IllegalArgumentException also if it has zeros beyond this asset's decimals, since
   *     {@code "1.000"} is a thousand to many
   */
  public Amount amount(String whole) {
    BigDecimal number = new BigDecimal(whole);
    if (number.scale() > decimals) {
      throw new IllegalArgumentException(
          "%s has more than the %d decimals of %s; write nothing between thousands"
              .formatted(whole, decimals, symbol));
    }
    return amount(number);
  }

  /** The amount in whole units, with exactly this asset's decimals. */
  public BigDecimal inWholeUnits(Amount amount) {
    return new BigDecimal(amount.units(), decimals);
  }

  /** Reads a list in which each asset's place is its id, and keeps that order. */
  static Map<String, Asset> bySymbol(JsonNode list) {
    Map<String, Asset> assets = new LinkedHashMap<>();
    for (int id = 0; id < list.size(); id++) {
      Asset asset = Json.read(((ObjectNode) list.get(id)).put("id", id), Asset.class);
      assets.put(asset.symbol(), asset);
    }
    return Collections.unmodifiableMap(assets);
  }
}
