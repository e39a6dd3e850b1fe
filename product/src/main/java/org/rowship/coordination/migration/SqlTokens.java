package org.rowship.coordination.migration;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.core.Parser;

/** The tokens of SQL or PL/pgSQL code, without comments. An index out of range matches nothing. */
final class SqlTokens {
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

  SqlTokens(String code) {
    this.code = code;
    tokens = new ArrayList<>();
    char[] characters = code.toCharArray();
    for (int start = 0, end; start < characters.length; start = end) {
      int firstIndex = code.regionMatches(true, start, "e'", 0, 2) ? start + 1 : start;
      char first = characters[firstIndex];
      end = Math.min(ScriptText.findTokenEnd(characters, firstIndex) + 1, characters.length);
      if (end > start + 1) {
        if (first != '-' && first != '/') {
          Kind kind = first == '"' ? Kind.NAME : Kind.LITERAL;
          tokens.add(
              new Token(
                  kind, ScriptText.removeQuotes(code.substring(firstIndex, end)), start, end));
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

  int size() {
    return tokens.size();
  }

  String getValue(int index) {
    return tokens.get(index).value();
  }

  /** Returns the position in the code at which the token starts. */
  int getOffset(int index) {
    return tokens.get(index).start();
  }

  /** Returns true for a keyword too. */
  boolean isName(int index) {
    return hasKind(index, Kind.WORD) || hasKind(index, Kind.NAME);
  }

  boolean isLiteral(int index) {
    return hasKind(index, Kind.LITERAL);
  }

  /**
   * Returns whether the tokens from {@code start} match {@code patterns}, each of which lists
   * keywords or symbols, separated by {@code |}.
   */
  boolean matches(int start, String... patterns) {
    for (int index = start; index < start + patterns.length; index++) {
      if (!(hasKind(index, Kind.WORD) || hasKind(index, Kind.SYMBOL))
          || !Iterables.contains(ALTERNATIVES.split(patterns[index - start]), getValue(index))) {
        return false;
      }
    }
    return true;
  }

  /** Ignores the quotes of names. */
  boolean hasSameValues(SqlTokens other) {
    return listValues().equals(other.listValues());
  }

  private List<String> listValues() {
    return tokens.stream()
        .map(token -> token.kind() == Kind.LITERAL ? "'" + token.value() : token.value())
        .toList();
  }

  /** Returns the first match from {@code start} outside parentheses, or else {@link #size}. */
  int findUnnested(int start, String pattern) {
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
  int skipParentheses(int index) {
    return matches(index, "(") ? findUnnested(index + 1, ")") + 1 : index;
  }

  /** Omits the part of the range that lies beyond the last token. */
  SqlTokens slice(int start, int end) {
    int limit = Math.min(end, size());
    return new SqlTokens(code, tokens.subList(Math.min(start, limit), limit));
  }

  SqlTokens skip(int count) {
    return slice(count, size());
  }

  /** Returns the code from the first token to the last. */
  String getText() {
    return tokens.isEmpty()
        ? ""
        : code.substring(tokens.get(0).start(), tokens.get(size() - 1).end());
  }

  List<SqlTokens> splitStatements() {
    List<SqlTokens> statements = new ArrayList<>();
    for (int start = 0, end; start < size(); start = end + 1) {
      end = findUnnested(start, ";");
      statements.add(slice(start, end));
    }
    return statements;
  }

  List<String> listLiterals() {
    return tokens.stream().filter(token -> token.kind() == Kind.LITERAL).map(Token::value).toList();
  }

  private boolean hasKind(int index, Kind kind) {
    return index >= 0 && index < size() && tokens.get(index).kind() == kind;
  }
}
