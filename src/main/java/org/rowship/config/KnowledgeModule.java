package org.rowship.config;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import org.rowship.core.codec.Decoder;
import org.rowship.core.codec.Encoder;
import org.rowship.core.knowledge.Knowledge;

/** Maps {@link Knowledge} to its binary encoding in base64. */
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
      output.writeBinary(new Encoder().writeKnowledge(knowledge).toByteArray());
    }
  }

  private static final class Deserializer extends JsonDeserializer<Knowledge> {
    @Override
    public Knowledge deserialize(JsonParser input, DeserializationContext context)
        throws IOException {
      return new Decoder(input.getBinaryValue()).readKnowledge();
    }
  }
}
