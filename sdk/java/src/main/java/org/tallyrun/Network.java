package org.tallyrun;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A genesis, and where the validators are. The genesis is trusted, and two thirds of the addresses.
 * Within that a wrong address can cost time, but never a right answer.
 */
public final class Network {
  private final String genesis;
  private final List<URI> validators;
  private final List<Integer> gone;
  private final String id;
  private final Map<String, Asset> assets;

  private Network(String genesis, List<URI> validators, List<Integer> gone) {
    this.genesis = genesis;
    this.gone = gone;
    this.validators = List.copyOf(validators);
    JsonNode described = Bridge.request("describe_genesis", "genesis", genesis);
    id = described.get("id").asText();
    assets = Asset.bySymbol(described.get("assets"));
  }

  /**
   * Reads {@code network.json}, and the genesis that it names.
   *
   * @param path that file or its folder, such as the one that {@code tallyrun devnet} makes
   */
  public static Network read(Path path) throws IOException {
    Path file = Files.isDirectory(path) ? path.resolve("network.json") : path;
    JsonNode listing = Json.parse(Files.readAllBytes(file), 0);
    List<URI> validators = new ArrayList<>();
    List<Integer> gone = new ArrayList<>();
    for (JsonNode validator : listing.required("validators")) {
      if (validator.path("gone").asBoolean()) {
        gone.add(validators.size());
      }
      validators.add(url(validator.path("api").asText(), validators.size()));
    }
    String genesis = Files.readString(file.resolveSibling(listing.required("genesis").asText()));
    Network network = new Network(genesis, validators, gone);
    if (!network.id.equals(listing.required("network").asText())) {
      throw new IOException("the genesis is not the one that " + file + " describes");
    }
    return network;
  }

  private static URI url(String text, int place) {
    try {
      return new URI(text);
    } catch (URISyntaxException flaw) {
      // Its message repeats the URL, which may hold a password.
      throw new IllegalArgumentException(
          "entry " + place + " of the list is not a validator's URL: " + flaw.getReason());
    }
  }

  /**
   * A network from its genesis file.
   *
   * @param validators their APIs. Give all of them, so that a client can get past those that fail.
   */
  public static Network of(Path genesis, List<URI> validators) throws IOException {
    return new Network(Files.readString(genesis), validators, List.of());
  }

  /** The hash of the genesis, in hexadecimal. */
  public String id() {
    return id;
  }

  /** The validators' APIs. Elsewhere in this package a validator is known by its place here. */
  public List<URI> validators() {
    return validators;
  }

  /** The asset in which trades are paid for. */
  public Asset cash() {
    return assets.values().iterator().next();
  }

  /**
   * An asset of the genesis. {@link Client#assets} also has those that were created later.
   *
   * @throws IllegalArgumentException if the genesis has none with this symbol
   */
  public Asset asset(String symbol) {
    return Optional.ofNullable(assets.get(symbol))
        .orElseThrow(() -> new IllegalArgumentException("the genesis has no asset " + symbol));
  }

  List<Integer> gone() {
    return gone;
  }

  String genesis() {
    return genesis;
  }
}
