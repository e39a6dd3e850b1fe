package org.rowship.coordination.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.core.Parser;
import org.rowship.platform.database.Sql;

/** The lexical structure of an SQL script, for properties that the catalog does not show. */
final class ScriptText {
  private static final Pattern IDENTIFIER = Pattern.compile("(?U)[\\w$]+");
  private static final Pattern ATOMIC_START = Pattern.compile("(?i)\\bBEGIN\\s+ATOMIC\\b");
  private static final Pattern ATOMIC_END = Pattern.compile("(?i)(;|\\bATOMIC)\\s*END\\s*\\z");

  /** PostgreSQL records no dependencies for a body that is a string, so calls are found by name. */
  static final String CALLED_NAMES =
      """
      WITH RECURSIVE called (name) AS (
        SELECT unnest(?::name[])
        UNION
        SELECT callee FROM called JOIN pg_proc p ON proname = name,
          regexp_matches(coalesce(pg_get_function_sqlbody(p.oid), prosrc), '(\\w+)"{0,1}\\s*\\(', 'g') call,
          unnest(ARRAY[call[1], lower(call[1])]::name[]) callee
        WHERE rowship.is_application_object('pg_proc', p.oid, pronamespace))
      """;

  private static final String CALLED_FUNCTIONS =
      CALLED_NAMES
          + """
      SELECT coalesce(pg_get_function_sqlbody(p.oid), prosrc) FROM called JOIN pg_proc p ON proname = name
      WHERE rowship.is_application_object('pg_proc', p.oid, pronamespace)
      """;

  private final List<Statement> statements = new ArrayList<>();
  private final List<String> literals = new ArrayList<>();

  /** {@code code} is {@code text} without comments, and with each quoted token emptied. */
  record Statement(String text, String code) {}

  ScriptText(String script) {
    char[] characters = script.toCharArray();
    StringBuilder code = new StringBuilder();
    int start = 0;
    int depth = 0;
    for (int index = 0; index < characters.length; index++) {
      char character = characters[index];
      int last = Math.min(findTokenEnd(characters, index), characters.length - 1);
      if (last > index) {
        code.append(consumeToken(script.substring(index, last + 1)));
        index = last;
      } else if (character == ';' && depth == 0 && !isInFunctionBody(code)) {
        statements.add(new Statement(script.substring(start, index + 1), code.toString().strip()));
        code.setLength(0);
        start = index + 1;
      } else {
        depth += character == '(' ? 1 : character == ')' ? -1 : 0;
        code.append(character);
      }
    }
    statements.add(new Statement(script.substring(start), code.toString().strip()));
  }

  /** Returns {@code script} and the body of each application function that it may call. */
  static List<String> readSources(Connection connection, String script) throws SQLException {
    List<String> sources = new ArrayList<>(List.of(script));
    sources.addAll(Sql.queryStrings(connection, CALLED_FUNCTIONS, (Object) listNames(script)));
    return sources;
  }

  /** Returns each word of {@code script}, as written and in lower case. */
  static String[] listNames(String script) {
    return IDENTIFIER
        .matcher(script)
        .results()
        .flatMap(match -> Stream.of(match.group(), match.group().toLowerCase(Locale.ROOT)))
        .distinct()
        .toArray(String[]::new);
  }

  /** Returns the whole text, since PostgreSQL can refuse a part that has no code. */
  List<Statement> getStatements() {
    return List.copyOf(statements);
  }

  /** Also searches the literals, which can be function bodies or dynamic SQL. */
  boolean containsCode(Pattern pattern) {
    return statements.stream().anyMatch(statement -> pattern.matcher(statement.code()).find())
        || literals.stream().anyMatch(literal -> new ScriptText(literal).containsCode(pattern));
  }

  /** Returns the innermost literals, so not the code of a function body that has literals. */
  List<String> listLiterals() {
    List<String> innermost = new ArrayList<>();
    for (String literal : literals) {
      List<String> nested = new ScriptText(literal).listLiterals();
      innermost.addAll(nested.isEmpty() ? List.of(literal) : nested);
    }
    return innermost;
  }

  /** Returns the last index of the comment or quoted token at {@code index}, or else that index. */
  static int findTokenEnd(char[] characters, int index) {
    return switch (characters[index]) {
      case '\'' -> findStringEnd(characters, index);
      case '"' -> findNameEnd(characters, index);
      case '$' -> Parser.parseDollarQuotes(characters, index);
      case '-' -> Parser.parseLineComment(characters, index);
      case '/' -> findCommentEnd(characters, index);
      default -> index;
    };
  }

  /** The driver's function ends at a doubled quote. */
  private static int findNameEnd(char[] characters, int index) {
    int last = Parser.parseDoubleQuotes(characters, index);
    boolean isDoubled = last + 1 < characters.length && characters[last + 1] == '"';
    return isDoubled ? findNameEnd(characters, last + 1) : last;
  }

  /** The driver's function takes the asterisk that opens a comment for one that closes it. */
  private static int findCommentEnd(char[] characters, int index) {
    int depth = 0;
    for (int last = index + 1; last < characters.length; last++) {
      if (characters[last - 1] == '/' && characters[last] == '*') {
        depth++;
        last++;
      } else if (depth == 0) {
        return index;
      } else if (characters[last - 1] == '*' && characters[last] == '/') {
        if (--depth == 0) {
          return last;
        }
        last++;
      }
    }
    return characters.length;
  }

  /** The driver's function ends at a doubled quote, and then forgets the prefix {@code E}. */
  private static int findStringEnd(char[] characters, int index) {
    boolean hasEscapes =
        index > 0
            && Character.toUpperCase(characters[index - 1]) == 'E'
            && (index == 1 || !Parser.isIdentifierContChar(characters[index - 2]));
    int last = Parser.parseSingleQuotes(characters, index, !hasEscapes);
    while (last + 1 < characters.length && characters[last + 1] == '\'') {
      last = Parser.parseSingleQuotes(characters, last + 1, !hasEscapes);
    }
    return last;
  }

  /** Returns what stands for {@code token} in a statement's code. */
  private String consumeToken(String token) {
    char first = token.charAt(0);
    if (first == '-' || first == '/') {
      return " ";
    } else if (first == '"') {
      return "\"\"";
    }
    literals.add(removeQuotes(token));
    return "''";
  }

  /** Returns the content of a literal or a quoted name. */
  static String removeQuotes(String token) {
    String quote = token.substring(0, token.charAt(0) == '$' ? token.indexOf('$', 1) + 1 : 1);
    String content =
        token.substring(quote.length(), Math.max(quote.length(), token.length() - quote.length()));
    return quote.length() == 1 ? content.replace(quote + quote, quote) : content;
  }

  private static boolean isInFunctionBody(CharSequence code) {
    return ATOMIC_START.matcher(code).find() && !ATOMIC_END.matcher(code).find();
  }
}
