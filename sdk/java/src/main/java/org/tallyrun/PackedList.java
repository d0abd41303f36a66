package org.tallyrun;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/**
 * A list that is kept in pieces of canonical bytes, of which only one at a time is unpacked. Its
 * other side is {@code crates/bridge/src/feed.rs}.
 */
final class PackedList<T> extends AbstractList<T> {
  private record Unpacked<T>(int piece, List<T> elements) {}

  private final Class<T> type;
  private final int size;
  private final int perPiece;
  private final List<byte[]> pieces = new ArrayList<>();
  private volatile Unpacked<T> unpacked = new Unpacked<>(-1, List.of());

  /** Takes the pieces over from the follower, so that the list outlives it. */
  PackedList(JsonNode layout, long follower, Class<T> type) {
    this.type = type;
    size = layout.get("size").asInt();
    perPiece = layout.get("per_piece").asInt();
    for (JsonNode nth : layout.get("pieces")) {
      JsonNode piece = Bridge.request("piece", "follower", follower, "nth", nth);
      pieces.add(HexFormat.of().parseHex(piece.asText()));
    }
  }

  @Override
  public T get(int index) {
    int piece = Objects.checkIndex(index, size) / perPiece;
    Unpacked<T> current = unpacked;
    if (current.piece() != piece) {
      List<T> elements = Json.readList(Bridge.unpack(pieces.get(piece)), type);
      unpacked = current = new Unpacked<>(piece, elements);
    }
    return current.elements().get(index % perPiece);
  }

  @Override
  public int size() {
    return size;
  }
}
