package org.rowship.platform.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * The JSON form of messages and reports: names in snake case, times in ISO 8601, exact decimals.
 * Unknown properties are ignored, so that a message can gain one.
 */
public final class Json {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .addModule(new JavaTimeModule())
          .addModule(new VersionVectorModule())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
          .disable(SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private Json() {}

  /** A request or response without content. */
  public record Empty() {}

  public static byte[] encode(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("cannot encode " + value.getClass() + " as JSON", e);
    }
  }

  public static String encodeText(Object value) {
    return new String(encode(value), StandardCharsets.UTF_8);
  }

  /** Throws {@link IllegalArgumentException} if {@code json} is not a {@code type}. */
  public static <T> T decode(byte[] json, Class<T> type) {
    String prefix = "invalid JSON for " + type.getSimpleName() + ": ";
    try {
      T value = MAPPER.readValue(json, type);
      if (value == null) {
        throw new IllegalArgumentException(prefix + "null");
      }
      return value;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(prefix + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new IllegalArgumentException(prefix + e.getMessage(), e);
    }
  }
}
