package org.rowship.config;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Map;
import java.util.stream.IntStream;
import org.rowship.core.knowledge.CounterSet;
import org.rowship.core.knowledge.Knowledge;

/** Maps {@link Knowledge} to an object with the counter bounds of each origin. */
final class KnowledgeModule extends SimpleModule {
  private static final long serialVersionUID = 1;

  KnowledgeModule() {
    addSerializer(Knowledge.class, new Serializer());
    addDeserializer(Knowledge.class, new Deserializer());
  }

  private static final class Serializer extends JsonSerializer<Knowledge> {
    @Override
    public void serialize(Knowledge knowledge, JsonGenerator output, SerializerProvider provider)
        throws IOException {
      provider.defaultSerializeValue(
          Maps.transformValues(
              knowledge.asMap(),
              set -> IntStream.range(0, set.getBoundCount()).mapToLong(set::getBound).toArray()),
          output);
    }
  }

  private static final class Deserializer extends JsonDeserializer<Knowledge> {
    @Override
    public Knowledge deserialize(JsonParser input, DeserializationContext context)
        throws IOException {
      Map<Long, long[]> boundsByOrigin =
          input.readValueAs(new TypeReference<Map<Long, long[]>>() {});
      Knowledge.Builder builder = new Knowledge.Builder();
      boundsByOrigin.forEach((origin, bounds) -> builder.add(origin, CounterSet.ofBounds(bounds)));
      return builder.build();
    }
  }
}
