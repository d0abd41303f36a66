package org.tallyrun;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;

/**
 * Signed transactions. An envelope is applied at most once, however often and to whomever it is
 * sent. So to retry, send the same envelope again: signing the same entries twice pays twice.
 */
public final class Envelope {
  private final JsonNode described;

  Envelope(JsonNode described) {
    this.described = described;
  }

  /**
   * Brings back an envelope from its {@link #bytes}.
   *
   * @throws IllegalArgumentException if they are not those of an envelope
   */
  public static Envelope parse(byte[] bytes) {
    String hex = HexFormat.of().formatHex(bytes);
    return new Envelope(Bridge.request("describe_envelope", "envelope", hex));
  }

  /** Its canonical bytes. To survive a crash, save them before sending, as {@link Outbox} does. */
  public byte[] bytes() {
    return HexFormat.of().parseHex(hex());
  }

  /** The id by which anybody can find its result. */
  public EnvelopeId id() {
    return new EnvelopeId(described.get("id").asText());
  }

  /** The {@link Network#id} of the only network in which it can commit. */
  public String network() {
    return described.get("network").asText();
  }

  /** The last block time at which it can commit. */
  public Instant expiry() {
    return Json.read(described.get("expiry"), Instant.class);
  }

  /** Who signed. The first pays for the envelope out of its quota of work. */
  public List<PublicKey> signers() {
    return List.of(Json.read(described.get("signers"), PublicKey[].class));
  }

  /** Its transactions, in order. */
  public List<Entry> entries() {
    return List.of(Json.read(described.get("entries"), Entry[].class));
  }

  String hex() {
    return described.get("bytes").asText();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Envelope envelope && id().equals(envelope.id());
  }

  @Override
  public int hashCode() {
    return id().hashCode();
  }

  @Override
  public String toString() {
    return "Envelope[" + id() + "]";
  }
}
