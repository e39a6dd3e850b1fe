package org.rowship.coordination.upgrade;

import com.google.common.hash.Hashing;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rowship.core.Samples;
import org.rowship.core.codec.BlockCodec;
import org.rowship.core.codec.Encoder;
import org.rowship.core.codec.LinkChangeCodec;
import org.rowship.core.shipping.Message;
import org.rowship.core.shipping.MessageCodec;
import org.rowship.platform.config.Json;
import org.rowship.platform.config.StateFile;
import org.rowship.platform.routing.Endpoint;

/** A checksum of each part of this build that an office stores or that another office reads. */
final class FormatFingerprint {
  private static final Path RESOURCES = Path.of("src/main/resources");

  /** Each of their numeric constants is part of the protocol. */
  private static final Set<String> NUMBERING_CLASSES = Set.of("MessageTypes", "TokenCodec");

  private final SortedMap<String, String> checksums = new TreeMap<>();

  private FormatFingerprint() {}

  /** Returns the checksums by the names of their parts. */
  static SortedMap<String, String> computeChecksums()
      throws IOException, ReflectiveOperationException {
    FormatFingerprint fingerprint = new FormatFingerprint();
    fingerprint.addScripts();
    fingerprint.addEncodings();
    fingerprint.addType(Message.class);
    for (JavaClass type :
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.rowship")) {
      for (JavaField field : type.getFields()) {
        if (field.getModifiers().contains(JavaModifier.STATIC)) {
          fingerprint.addConstant(field);
        }
      }
      type.getCodeUnits().forEach(fingerprint::addJsonTypes);
    }
    return fingerprint.checksums;
  }

  private void addScripts() throws IOException {
    try (Stream<Path> files = Files.walk(RESOURCES.resolve("sql"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        addPart(RESOURCES.relativize(file).toString(), Files.readAllBytes(file));
      }
    }
  }

  private void addEncodings() {
    Map<String, Encoder> encodersByName = new TreeMap<>();
    for (Message message : Samples.createMessages(new Random(0))) {
      MessageCodec.encode(
          message,
          encodersByName.computeIfAbsent(
              message.getClass().getSimpleName(), name -> new Encoder()));
    }
    Encoder thinLink = new Encoder();
    new LinkChangeCodec().write(Samples.createChanges(new Random(0), 100), thinLink);
    encodersByName.put("thin-link", thinLink);
    encodersByName.forEach((name, encoder) -> addPart("encoding/" + name, encoder.toByteArray()));
    addPart("encoding/block", BlockCodec.encode(Samples.createChanges(new Random(0), 100)));
    addPart("encoding/mark", Samples.createMark(new Random(0)).encode());
  }

  /** Adds an endpoint, a routing topic, or the number of a frame or a message. */
  private void addConstant(JavaField field) throws ReflectiveOperationException {
    String owner = field.getOwner().getSimpleName();
    JavaClass type = field.getRawType();
    if (type.isEquivalentTo(Endpoint.class)) {
      Endpoint<?, ?> endpoint = (Endpoint<?, ?>) readConstant(field);
      // The admin server and the links can have endpoints with the same name.
      addText(
          "endpoint/" + endpoint.name() + ":" + addType(endpoint.responseType()),
          addType(endpoint.requestType()));
    } else if (field.getName().endsWith("TOPIC")) {
      addText("topic/" + readConstant(field), "");
    } else if ((NUMBERING_CLASSES.contains(owner) && type.isPrimitive())
        || (owner.equals("Frames") && type.isEquivalentTo(byte.class))) {
      addText("number/" + owner + "." + field.getName(), readConstant(field).toString());
    }
  }

  private static Object readConstant(JavaField field) throws ReflectiveOperationException {
    Field reflected = field.reflect();
    reflected.setAccessible(true);
    return reflected.get(null);
  }

  /** Adds the class literals of a method that decodes JSON or opens a state file. */
  private void addJsonTypes(JavaCodeUnit method) {
    if (method.getCallsFromSelf().stream()
        .anyMatch(
            call ->
                (call.getTargetOwner().isEquivalentTo(Json.class)
                        && call.getName().equals("decode"))
                    || call.getTargetOwner().isEquivalentTo(StateFile.class))) {
      method.getReferencedClassObjects().forEach(literal -> addType(literal.getValue().reflect()));
    }
  }

  /** Adds each record and enum that {@code type} can contain, and returns its name. */
  private String addType(Type type) {
    if (type instanceof ParameterizedType generic) {
      return addType(generic.getRawType()) + addTypes(generic.getActualTypeArguments());
    }
    if (!(type instanceof Class<?> plain)) {
      return type.getTypeName();
    } else if (plain.isArray()) {
      return addType(plain.getComponentType()) + "[]";
    }
    String name = plain.getName().substring(plain.getName().lastIndexOf('.') + 1);
    if (plain.getName().startsWith("org.rowship.")
        && checksums.putIfAbsent("type/" + name, "") == null) {
      addText("type/" + name, describeContent(plain));
    }
    return name;
  }

  private List<String> addTypes(Type[] types) {
    return Arrays.stream(types).map(this::addType).toList();
  }

  private String describeContent(Class<?> type) {
    if (type.isEnum()) {
      return Arrays.toString(type.getEnumConstants());
    } else if (type.isSealed()) {
      return addTypes(type.getPermittedSubclasses()).stream().sorted().toList().toString();
    }
    RecordComponent[] components = type.getRecordComponents();
    return components == null
        ? ""
        : Arrays.stream(components)
            .map(component -> component.getName() + " " + addType(component.getGenericType()))
            .collect(Collectors.joining(", "));
  }

  private void addText(String name, String text) {
    addPart(name, text.getBytes(StandardCharsets.UTF_8));
  }

  private void addPart(String name, byte[] content) {
    checksums.put(name, Hashing.sha256().hashBytes(content).toString().substring(0, 16));
  }
}
