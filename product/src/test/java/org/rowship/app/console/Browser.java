package org.rowship.app.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.rowship.platform.config.Json;

/** One page of a headless Chromium, driven through the DevTools protocol. */
final class Browser implements AutoCloseable, WebSocket.Listener {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration DOUBLE_CLICK_INTERVAL = Duration.ofMillis(300);

  /** Returns an element's center if a click there would reach it. */
  private static final String FIND_CENTER =
      """
      (element => {
        const box = element?.getBoundingClientRect();
        const point = box && {x: box.x + box.width / 2, y: box.y + box.height / 2};
        return box && element.contains(document.elementFromPoint(point.x, point.y)) && point;
      })""";

  private final Path socketDirectory;
  private final Process process;
  private final WebSocket socket;
  private final AtomicInteger nextId = new AtomicInteger();
  private final Map<Integer, CompletableFuture<JsonNode>> calls = new ConcurrentHashMap<>();
  private final StringBuilder partialMessage = new StringBuilder();
  private final List<JsonNode> events = new CopyOnWriteArrayList<>();
  private String sessionId = "";

  static Optional<Path> findExecutable() {
    return Stream.of("chromium", "chromium-browser", "google-chrome")
        .map(name -> Path.of("/usr/bin", name))
        .filter(Files::isExecutable)
        .findFirst();
  }

  Browser(Path profileDirectory) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                findExecutable().orElseThrow().toString(),
                "--headless",
                "--no-sandbox",
                "--no-proxy-server",
                "--disable-background-networking",
                "--disable-component-update",
                "--hide-scrollbars",
                "--remote-debugging-port=0",
                "--user-data-dir=" + profileDirectory,
                "about:blank")
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    // A killed Chromium leaves the directory of its socket behind. That path must fit 108 bytes.
    socketDirectory = Files.createTempDirectory(Path.of("/tmp"), "rowship-browser-");
    builder.environment().put("TMPDIR", socketDirectory.toString());
    process = builder.start();
    String address =
        process
            .errorReader(StandardCharsets.UTF_8)
            .lines()
            .filter(line -> line.startsWith("DevTools listening on "))
            .map(line -> line.substring(line.indexOf("ws://")))
            .findFirst()
            .orElseThrow();
    socket =
        HttpClient.newHttpClient()
            .newWebSocketBuilder()
            .buildAsync(URI.create(address), this)
            .get();
    String targetId =
        call("Target.createTarget", Map.of("url", "about:blank")).get("targetId").asText();
    sessionId =
        call("Target.attachToTarget", Map.of("targetId", targetId, "flatten", true))
            .get("sessionId")
            .asText();
    call("Runtime.enable", Map.of());
    call("Network.enable", Map.of());
    setWidth(1440);
  }

  void setWidth(int width) throws Exception {
    call(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", 900, "deviceScaleFactor", 1, "mobile", false));
  }

  void openUrl(String url) throws Exception {
    call("Page.navigate", Map.of("url", url));
  }

  JsonNode evaluate(String script) throws Exception {
    JsonNode result = call("Runtime.evaluate", Map.of("expression", script, "returnByValue", true));
    if (result.has("exceptionDetails")) {
      throw new AssertionError(script + " failed: " + result.get("result"));
    }
    return result.at("/result/value");
  }

  /** Waits until a visible element that matches {@code selector} contains {@code text}. */
  void waitForText(String selector, String text) throws Exception {
    waitUntil(findElement(selector, text) + " !== undefined");
  }

  /** Like {@link #waitForText}, for an element that is inside the viewport and not covered. */
  void waitUntilOnScreen(String selector, String text) throws Exception {
    waitUntil(FIND_CENTER + "(" + findElement(selector, text) + ")");
  }

  /** Clicks the first visible element that matches {@code selector} and contains {@code text}. */
  void clickElement(String selector, String text) throws Exception {
    clickPoint(scrollToElement(selector, text), 1);
  }

  /** The second click has the same position, whatever the first one has put there. */
  void doubleClickElement(String selector, String text) throws Exception {
    JsonNode point = scrollToElement(selector, text);
    clickPoint(point, 1);
    Thread.sleep(DOUBLE_CLICK_INTERVAL.toMillis());
    clickPoint(point, 2);
  }

  void setValue(String selector, String value) throws Exception {
    evaluate(
        "(e => e.dispatchEvent(new Event(e.options ? 'change' : 'input')))(Object.assign(document.querySelector(%s), {value: %s}))"
            .formatted(quoteString(selector), quoteString(value)));
  }

  String getVisibleText(String selector) throws Exception {
    return evaluate(findElement(selector, "") + ".innerText").asText();
  }

  /** Fails if the page or an element that matches {@code selector} is narrower than its content. */
  void assertNoOverflow(String selector) throws Exception {
    assertThat(
            evaluate(
                "[...document.querySelectorAll(%s)].filter(e => e.scrollWidth > e.clientWidth + 1).map(e => e.tagName)"
                    .formatted(quoteString("html, " + selector))))
        .isEmpty();
  }

  void saveScreenshot(String name) throws Exception {
    Files.write(
        Path.of("target", "console-" + name + ".png"),
        Base64.getDecoder().decode(call("Page.captureScreenshot", Map.of()).get("data").asText()));
  }

  /** Returns the value at {@code pointer} of each event with this method. */
  List<String> getEventValues(String method, String pointer) {
    return events.stream()
        .filter(event -> event.path("method").asText().equals(method))
        .map(event -> event.at(pointer).asText())
        .toList();
  }

  @Override
  public CompletionStage<?> onText(WebSocket webSocket, CharSequence data, boolean last) {
    partialMessage.append(data);
    if (last) {
      JsonNode message =
          Json.decode(partialMessage.toString().getBytes(StandardCharsets.UTF_8), JsonNode.class);
      partialMessage.setLength(0);
      if (message.has("id")) {
        calls.remove(message.get("id").asInt()).complete(message);
      } else {
        events.add(message);
      }
    }
    webSocket.request(1);
    return null;
  }

  @Override
  public void close() throws IOException {
    socket.abort();
    List<ProcessHandle> descendants = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    descendants.forEach(ProcessHandle::destroyForcibly);
    MoreFiles.deleteRecursively(socketDirectory);
  }

  /** Returns the first value of {@code condition} that is true or an object. */
  JsonNode waitUntil(String condition) throws Exception {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      JsonNode value = evaluate(condition);
      if (value.asBoolean() || value.isObject()) {
        return value;
      }
      if (System.nanoTime() - deadline > 0) {
        throw new AssertionError(
            "timeout for " + condition + " on: " + evaluate("document.body.innerText").asText());
      }
      Thread.sleep(50);
    }
  }

  private JsonNode scrollToElement(String selector, String text) throws Exception {
    return waitUntil(
        "(e => e && !e.matches(':disabled') && (e.scrollIntoView({block: 'center'}), %s(e)))(%s)"
            .formatted(FIND_CENTER, findElement(selector, text)));
  }

  private void clickPoint(JsonNode point, int clickCount) throws Exception {
    for (String type : List.of("mousePressed", "mouseReleased")) {
      call(
          "Input.dispatchMouseEvent",
          Map.of(
              "type",
              type,
              "x",
              point.get("x"),
              "y",
              point.get("y"),
              "button",
              "left",
              "clickCount",
              clickCount));
    }
  }

  private static String findElement(String selector, String text) throws IOException {
    return "[...document.querySelectorAll(%s)].find(e => e.checkVisibility() && e.textContent.includes(%s))"
        .formatted(quoteString(selector), quoteString(text));
  }

  private static String quoteString(String text) throws IOException {
    return Json.MAPPER.writeValueAsString(text);
  }

  private JsonNode call(String method, Map<String, Object> parameters) throws Exception {
    int id = nextId.incrementAndGet();
    CompletableFuture<JsonNode> response = new CompletableFuture<>();
    calls.put(id, response);
    Map<String, Object> request =
        Map.of("id", id, "method", method, "params", parameters, "sessionId", sessionId);
    socket.sendText(Json.MAPPER.writeValueAsString(request), true).get();
    JsonNode message = response.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    if (message.has("error")) {
      throw new AssertionError(method + " failed: " + message.get("error"));
    }
    return message.get("result");
  }
}
