package org.rowship.platform.database;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.core.Parser;

/** The tokens of SQL or PL/pgSQL code, without comments. An index out of range matches nothing. */
public final class SqlTokens {
  private static final Splitter ALTERNATIVES = Splitter.on('|');

  private final String code;
  private final List<Token> tokens;

  private enum Kind {
    WORD,
    NAME,
    LITERAL,
    SYMBOL
  }

  /** {@code value} has no quotes, and is in lower case for a word. */
  private record Token(Kind kind, String value, int start, int end) {}

  public SqlTokens(String code) {
    this.code = code;
    tokens = new ArrayList<>();
    char[] characters = code.toCharArray();
    for (int start = 0, end; start < characters.length; start = end) {
      int firstIndex = code.regionMatches(true, start, "e'", 0, 2) ? start + 1 : start;
      char first = characters[firstIndex];
      end = Math.min(findTokenEnd(characters, firstIndex) + 1, characters.length);
      if (end > start + 1) {
        if (first != '-' && first != '/') {
          Kind kind = first == '"' ? Kind.NAME : Kind.LITERAL;
          tokens.add(new Token(kind, removeQuotes(code.substring(firstIndex, end)), start, end));
        }
      } else if (Parser.isIdentifierStartChar(first)) {
        while (end < characters.length && Parser.isIdentifierContChar(characters[end])) {
          end++;
        }
        String word = Ascii.toLowerCase(code.substring(start, end));
        // After a period, a keyword is an ordinary name.
        Kind kind = matches(size() - 1, ".") && isName(size() - 2) ? Kind.NAME : Kind.WORD;
        tokens.add(new Token(kind, word, start, end));
      } else if (!Character.isWhitespace(first)) {
        tokens.add(new Token(Kind.SYMBOL, String.valueOf(first), start, end));
      }
    }
  }

  private SqlTokens(String code, List<Token> tokens) {
    this.code = code;
    this.tokens = tokens;
  }

  public int size() {
    return tokens.size();
  }

  public String getValue(int index) {
    return tokens.get(index).value();
  }

  /** Returns the position in the code at which the token starts. */
  public int getOffset(int index) {
    return tokens.get(index).start();
  }

  /** Returns true for a keyword too. */
  public boolean isName(int index) {
    return hasKind(index, Kind.WORD) || hasKind(index, Kind.NAME);
  }

  public boolean isLiteral(int index) {
    return hasKind(index, Kind.LITERAL);
  }

  /**
   * Returns whether the tokens from {@code start} match {@code patterns}, each of which lists
   * keywords or symbols, separated by {@code |}.
   */
  public boolean matches(int start, String... patterns) {
    for (int index = start; index < start + patterns.length; index++) {
      if (!(hasKind(index, Kind.WORD) || hasKind(index, Kind.SYMBOL))
          || !Iterables.contains(ALTERNATIVES.split(patterns[index - start]), getValue(index))) {
        return false;
      }
    }
    return true;
  }

  /** Ignores the quotes of names. */
  public boolean hasSameValues(SqlTokens other) {
    return listValues().equals(other.listValues());
  }

  /** A literal's value starts with a quote. */
  public List<String> listValues() {
    return tokens.stream()
        .map(token -> token.kind() == Kind.LITERAL ? "'" + token.value() : token.value())
        .toList();
  }

  /** Returns the first match from {@code start} outside parentheses, or else {@link #size}. */
  public int findUnnested(int start, String pattern) {
    int depth = 0;
    for (int index = start; index < size(); index++) {
      if (depth == 0 && matches(index, pattern)) {
        return index;
      }
      depth += matches(index, "(") ? 1 : matches(index, ")") ? -1 : 0;
    }
    return size();
  }

  /** Returns the index after the parentheses that open at {@code index}, or else that index. */
  public int skipParentheses(int index) {
    return matches(index, "(") ? findUnnested(index + 1, ")") + 1 : index;
  }

  /** Omits the part of the range that lies beyond the last token. */
  public SqlTokens slice(int start, int end) {
    int limit = Math.min(end, size());
    return new SqlTokens(code, tokens.subList(Math.min(start, limit), limit));
  }

  public SqlTokens skip(int count) {
    return slice(count, size());
  }

  /** Returns the code from the first token to the last. */
  public String getText() {
    return tokens.isEmpty()
        ? ""
        : code.substring(tokens.get(0).start(), tokens.get(size() - 1).end());
  }

  /**
   * Returns the whole text of each statement, with its semicolon and the comments before it. The
   * last one has the rest of {@code script}, since PostgreSQL can refuse a part that has no tokens.
   */
  public static List<String> splitScript(String script) {
    SqlTokens tokens = new SqlTokens(script);
    List<String> statements = new ArrayList<>();
    int start = 0;
    int depth = 0;
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.matches(index, "(") || tokens.matches(index, "begin", "atomic")) {
        depth++;
      } else if (tokens.matches(index, ")") || tokens.matches(index - 1, ";|atomic", "end")) {
        depth = Math.max(0, depth - 1);
      } else if (depth == 0 && tokens.matches(index, ";")) {
        int end = tokens.getOffset(index) + 1;
        statements.add(script.substring(start, end));
        start = end;
      }
    }
    statements.add(script.substring(start));
    return statements;
  }

  public List<String> listLiterals() {
    return tokens.stream().filter(token -> token.kind() == Kind.LITERAL).map(Token::value).toList();
  }

  private boolean hasKind(int index, Kind kind) {
    return index >= 0 && index < size() && tokens.get(index).kind() == kind;
  }

  /** Returns the last index of the comment or quoted token at {@code index}, or else that index. */
  public static int findTokenEnd(char[] characters, int index) {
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

  /** Returns the content of a literal or a quoted name. */
  private static String removeQuotes(String token) {
    String quote = token.substring(0, token.charAt(0) == '$' ? token.indexOf('$', 1) + 1 : 1);
    String content =
        token.substring(quote.length(), Math.max(quote.length(), token.length() - quote.length()));
    return quote.length() == 1 ? content.replace(quote + quote, quote) : content;
  }
}
