package org.tallyrun;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.EnumNamingStrategies;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Turns this package's records into the protocol's JSON and back. Names become snake case, a time
 * is milliseconds, and a member of a sealed interface is {@code {"its_name": {its fields}}}.
 */
final class Json {
  /** A proof is one string, and others can make an account's longer than Jackson's own limit. */
  private static final StreamReadConstraints ANY_LENGTH =
      StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build();

  private static final ObjectMapper MAPPER =
      JsonMapper.builder(JsonFactory.builder().streamReadConstraints(ANY_LENGTH).build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
          .addModule(scalars().addDeserializer(Entry.class, new Entry.Reader()))
          .build();

  private static final ClassValue<Map<String, Class<?>>> MEMBERS =
      new ClassValue<>() {
        @Override
        protected Map<String, Class<?>> computeValue(Class<?> sealed) {
          return Stream.of(sealed.getPermittedSubclasses()).collect(toMap(Json::nameOf, it -> it));
        }
      };

  private Json() {}

  /** An object of alternating names and values. A value may be null. */
  static ObjectNode object(Object... namesAndValues) {
    ObjectNode object = MAPPER.createObjectNode();
    for (int at = 0; at < namesAndValues.length; at += 2) {
      object.set((String) namesAndValues[at], MAPPER.valueToTree(namesAndValues[at + 1]));
    }
    return object;
  }

  static JsonNode parse(byte[] bytes, int offset) {
    try {
      return MAPPER.readTree(bytes, offset, bytes.length - offset);
    } catch (IOException notJson) {
      throw new IllegalArgumentException(notJson.getMessage(), notJson);
    }
  }

  static byte[] bytes(JsonNode json) {
    try {
      return MAPPER.writeValueAsBytes(json);
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  static <T> T read(JsonNode json, Class<T> type) {
    return MAPPER.convertValue(json, type);
  }

  /** It makes no tree on the way. */
  static <T> List<T> readList(byte[] json, Class<T> type) {
    try {
      return MAPPER.readerForListOf(type).readValue(json);
    } catch (IOException unknown) {
      throw new IllegalArgumentException(unknown.getMessage(), unknown);
    }
  }

  static ObjectNode writeVariant(Object variant) {
    return object(nameOf(variant.getClass()), variant);
  }

  /** Empty if the interface has no member of that name. One without fields may be a bare name. */
  static <T> Optional<T> readVariant(JsonNode json, Class<T> sealed) {
    String name = json.isTextual() ? json.textValue() : json.fieldNames().next();
    return memberOf(sealed, name).map(it -> read(json.isTextual() ? object() : json.get(name), it));
  }

  static <T> Optional<Class<? extends T>> memberOf(Class<T> sealed, String name) {
    return Optional.ofNullable(MEMBERS.get(sealed).get(name)).map(it -> it.asSubclass(sealed));
  }

  private static String nameOf(Class<?> type) {
    return SnakeCaseStrategy.INSTANCE.translate(type.getSimpleName());
  }

  /** Values that are written as strings, and read from a string or a number. */
  private static SimpleModule scalars() {
    SimpleModule module = new SimpleModule();
    scalar(module, AccountId.class, AccountId::toString, AccountId::parse);
    scalar(module, AssetId.class, AssetId::toString, AssetId::parse);
    scalar(module, PartyId.class, PartyId::toString, PartyId::parse);
    scalar(module, Amount.class, Amount::toString, Amount::parse);
    scalar(module, EnvelopeId.class, EnvelopeId::hex, EnvelopeId::new);
    scalar(module, ObligationId.class, ObligationId::hex, ObligationId::new);
    scalar(module, BigInteger.class, BigInteger::toString, BigInteger::new);
    scalar(module, PublicKey.class, PublicKey::hex, PublicKey::new);
    scalar(module, Instant.class, Json::writeTime, Json::readTime);
    return module;
  }

  private static <T> void scalar(
      SimpleModule module, Class<T> type, Function<T, String> write, Function<String, T> read) {
    module.addSerializer(
        type,
        new JsonSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator out, SerializerProvider context)
              throws IOException {
            out.writeString(write.apply(value));
          }
        });
    module.addDeserializer(
        type,
        new JsonDeserializer<T>() {
          @Override
          public T deserialize(JsonParser in, DeserializationContext context) throws IOException {
            return read.apply(in.getText());
          }
        });
  }

  /** Anybody can name a time that is beyond a signed long. Rust refuses one out of its range. */
  private static String writeTime(Instant time) {
    return BigInteger.valueOf(time.getEpochSecond())
        .multiply(BigInteger.valueOf(1000))
        .add(BigInteger.valueOf(time.getNano() / 1_000_000))
        .toString();
  }

  private static Instant readTime(String digits) {
    long milliseconds = Long.parseUnsignedLong(digits);
    return Instant.ofEpochSecond(Long.divideUnsigned(milliseconds, 1000))
        .plusMillis(Long.remainderUnsigned(milliseconds, 1000));
  }
}
