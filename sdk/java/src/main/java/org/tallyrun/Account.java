package org.tallyrun;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * An account as a quorum has certified it.
 *
 * @param needsConsent whether a delivery into it, of any asset but 0, needs its member's signature
 * @param holdings all that it has, without the assets of which it has none
 * @param held the part of that which pending instructions and pledges have set aside
 * @param height of the block after which this was true
 * @param proof JSON that a third party can check with {@code tallyrun verify}
 */
public record Account(
    AccountId id,
    PartyId member,
    boolean frozen,
    boolean needsConsent,
    Map<AssetId, Amount> holdings,
    Map<AssetId, Amount> held,
    long height,
    Instant time,
    String proof) {

  /** All that it has of an asset, held or not. */
  public Amount balance(AssetId asset) {
    return holdings.getOrDefault(asset, Amount.ZERO);
  }

  /** What it can spend of an asset. */
  public Amount available(AssetId asset) {
    Amount setAside = held.getOrDefault(asset, Amount.ZERO);
    return new Amount(balance(asset).units().subtract(setAside.units()));
  }

  @Override
  public String toString() {
    return "Account[id=%s, member=%s, frozen=%s, holdings=%s, held=%s, height=%d]"
        .formatted(id, member, frozen, holdings, held, height);
  }

  static Optional<Account> read(JsonNode json) {
    JsonNode account = json.get("account");
    if (account.isNull()) {
      return Optional.empty();
    }
    return Optional.of(
        new Account(
            Json.read(json.get("id"), AccountId.class),
            Json.read(account.get("member"), PartyId.class),
            account.get("frozen").asBoolean(),
            account.path("needs_consent").asBoolean(),
            byAsset(account.path("holdings")),
            byAsset(account.path("held")),
            json.get("height").asLong(),
            Json.read(json.get("time"), Instant.class),
            json.get("proof").asText()));
  }

  private static Map<AssetId, Amount> byAsset(JsonNode list) {
    Map<AssetId, Amount> amounts = new LinkedHashMap<>();
    for (JsonNode holding : list) {
      amounts.put(
          AssetId.parse(holding.get("asset").asText()),
          Amount.parse(holding.get("amount").asText()));
    }
    return Collections.unmodifiableMap(amounts);
  }
}
