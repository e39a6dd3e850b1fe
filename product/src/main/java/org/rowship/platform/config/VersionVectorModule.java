package org.rowship.platform.config;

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
import org.rowship.core.version.VersionVector;

/** Maps {@link VersionVector} to its binary encoding in base64. */
final class VersionVectorModule extends SimpleModule {
  private static final long serialVersionUID = 1;

  VersionVectorModule() {
    addSerializer(VersionVector.class, new Serializer());
    addDeserializer(VersionVector.class, new Deserializer());
  }

  private static final class Serializer extends JsonSerializer<VersionVector> {
    @Override
    public void serialize(
        VersionVector versionVector, JsonGenerator output, SerializerProvider provider)
        throws IOException {
      output.writeBinary(new Encoder().writeVersionVector(versionVector).toByteArray());
    }
  }

  private static final class Deserializer extends JsonDeserializer<VersionVector> {
    @Override
    public VersionVector deserialize(JsonParser input, DeserializationContext context)
        throws IOException {
      return new Decoder(input.getBinaryValue()).readVersionVector();
    }
  }
}
