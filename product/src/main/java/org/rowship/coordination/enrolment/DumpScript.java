package org.rowship.coordination.enrolment;

import com.google.common.base.Ascii;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.postgresql.core.Parser;
import org.rowship.platform.database.Sql;
import org.rowship.platform.database.SqlTokens;

/**
 * Edits the text of a dump by its tokens, so that literals, comments, function bodies and the names
 * of other objects stay as they are. The dump must have {@code standard_conforming_strings} on.
 */
public final class DumpScript {
  private static final List<String> TRANSACTION_TIMEOUT_SETTING =
      List.of("set", "transaction_timeout", "=", "0", ";");

  /**
   * In these commands, a keyword of {@link #ROLE_KEYWORDS} outside parentheses starts a list of
   * roles.
   */
  private static final Set<String> ROLE_COMMANDS = Set.of("alter", "grant", "revoke", "set");

  private static final Set<String> ROLE_KEYWORDS = Set.of("authorization", "from", "role", "to");

  /** {@code text} is as written, and starts at {@code offset} in the script. */
  private record Token(int offset, String text) {
    int getEndOffset() {
      return offset + text.length();
    }

    String toLowerCase() {
      return Ascii.toLowerCase(text);
    }

    String toIdentifier() {
      return text.startsWith("\"")
          ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
          : toLowerCase();
    }
  }

  private final String script;
  private final StringBuilder result = new StringBuilder();
  private int copiedLength;

  private DumpScript(String script) {
    this.script = script;
  }

  /** Removes psql's commands, and a setting that older servers lack. */
  static String removeClientCommands(String script) {
    DumpScript editor = new DumpScript(script);
    for (List<Token> statement : splitStatements(script)) {
      if (statement.get(0).text().startsWith("\\")
          || statement.stream()
              .map(Token::toLowerCase)
              .toList()
              .equals(TRANSACTION_TIMEOUT_SETTING)) {
        statement.forEach(token -> editor.replaceToken(token, ""));
      }
    }
    return editor.finishScript();
  }

  /**
   * Removes a privilege that servers before version 17 lack, and the commands that have no other.
   */
  public static String removeMaintainPrivilege(String script) {
    DumpScript editor = new DumpScript(script);
    for (List<Token> statement : splitStatements(script)) {
      List<String> words = statement.stream().map(Token::toLowerCase).toList();
      int start = words.contains("revoke") ? words.indexOf("revoke") : words.indexOf("grant");
      int end = words.indexOf("on");
      int index = start < 0 || end < start ? -1 : words.subList(0, end).lastIndexOf("maintain");
      // pg_dump grants a column's privileges in commands of their own.
      if (index <= start || words.contains("(")) {
        continue;
      }
      int first = index == start + 1 ? index : index - 1;
      (end == start + 2 ? statement : statement.subList(first, first + 2))
          .forEach(token -> editor.replaceToken(token, ""));
    }
    return editor.finishScript();
  }

  /**
   * Removes {@code NOT VALID} from the foreign keys of partitioned tables, which servers before
   * version 18 refuse. pg_dump writes {@code ONLY} for each other table.
   */
  public static String validatePartitionedForeignKeys(String script) {
    DumpScript editor = new DumpScript(script);
    for (List<Token> statement : splitStatements(script)) {
      String words = statement.stream().map(Token::toLowerCase).collect(Collectors.joining(" "));
      if (words.matches("(?s)alter table (?!only ).* foreign key \\(.* not valid ;")) {
        statement
            .subList(statement.size() - 3, statement.size() - 1)
            .forEach(token -> editor.replaceToken(token, ""));
      }
    }
    return editor.finishScript();
  }

  /** Decides whether a server can store a default of a role or a database. */
  @FunctionalInterface
  public interface SettingFilter {
    /** {@code assignment} is the text of {@code statement} after {@code SET}. */
    boolean accepts(String statement, String assignment) throws SQLException;
  }

  /** Removes each {@code ALTER ROLE} or {@code ALTER DATABASE} whose setting is not accepted. */
  public static String filterSettings(String script, SettingFilter filter) throws SQLException {
    DumpScript editor = new DumpScript(script);
    for (List<Token> statement : splitStatements(script)) {
      List<String> words = statement.stream().map(Token::toLowerCase).toList();
      int index = words.indexOf("database");
      if (words.get(0).equals("alter")
          && (index == 1 || (index == 4 && words.get(1).equals("role")))
          && words.get(index + 2).equals("set")) {
        int end = statement.get(statement.size() - 1).offset();
        if (!filter.accepts(
            script.substring(statement.get(0).offset(), end),
            script.substring(statement.get(index + 3).offset(), end))) {
          statement.forEach(token -> editor.replaceToken(token, ""));
        }
      }
    }
    return editor.finishScript();
  }

  /** Inserts {@code statements} after the last {@code CREATE EXTENSION}, if there is one. */
  static String insertAfterExtensions(String script, String statements) {
    int offset = -1;
    for (List<Token> statement : splitStatements(script)) {
      if (statement.size() > 2
          && statement.get(0).toLowerCase().equals("create")
          && statement.get(1).toLowerCase().equals("extension")) {
        offset = statement.get(statement.size() - 1).getEndOffset();
      }
    }
    return offset < 0
        ? script
        : script.substring(0, offset) + statements + script.substring(offset);
  }

  /**
   * Replaces {@link SchemaDump#DATABASE_PLACEHOLDER}, and each role that {@code renameRole}
   * changes.
   */
  public static String replaceNames(
      String script, String databaseName, UnaryOperator<String> renameRole) {
    DumpScript editor = new DumpScript(script);
    for (List<Token> statement : splitStatements(script)) {
      if (ROLE_COMMANDS.contains(statement.get(0).toLowerCase())
          || (statement.size() > 1 && statement.get(1).toLowerCase().equals("policy"))) {
        editor.replaceStatementNames(statement, databaseName, renameRole);
      }
    }
    return editor.finishScript();
  }

  private void replaceStatementNames(
      List<Token> statement, String databaseName, UnaryOperator<String> renameRole) {
    int depth = 0;
    boolean isRoleList = false;
    for (int index = 1; index < statement.size() - 1; index++) {
      String previous = statement.get(index - 1).toLowerCase();
      Token token = statement.get(index);
      depth += previous.equals("(") ? 1 : previous.equals(")") ? -1 : 0;
      boolean isUnqualified = depth == 0 && !statement.get(index + 1).text().equals(".");
      isRoleList =
          ROLE_KEYWORDS.contains(previous)
              || (isRoleList && (previous.equals(",") || token.text().equals(",")));
      if (isUnqualified
          && previous.equals("database")
          && token.text().equals(SchemaDump.DATABASE_PLACEHOLDER)) {
        replaceToken(token, Sql.quoteIdentifier(databaseName));
      } else if (isUnqualified && isRoleList) {
        String newName = renameRole.apply(token.toIdentifier());
        if (!newName.equals(token.toIdentifier())) {
          replaceToken(token, Sql.quoteIdentifier(newName));
        }
      }
    }
  }

  private void replaceToken(Token token, String text) {
    result.append(script, copiedLength, token.offset()).append(text);
    copiedLength = token.getEndOffset();
  }

  private String finishScript() {
    return result.append(script, copiedLength, script.length()).toString();
  }

  /** Omits comments and white space. A command of psql is one token and one statement. */
  private static List<List<Token>> splitStatements(String script) {
    char[] characters = script.toCharArray();
    List<List<Token>> statements = new ArrayList<>();
    List<Token> tokens = new ArrayList<>();
    for (int offset = 0; offset < characters.length; ) {
      int endOffset = Math.min(findLastIndex(characters, offset) + 1, characters.length);
      String text = script.substring(offset, endOffset);
      if (characters[offset] > ' ' && !text.startsWith("--") && !text.startsWith("/*")) {
        tokens.add(new Token(offset, text));
      }
      if (text.equals(";") || text.startsWith("\\")) {
        statements.add(tokens);
        tokens = new ArrayList<>();
      }
      offset = endOffset;
    }
    return statements;
  }

  /** Returns the index of the last character of the token at {@code offset}. */
  private static int findLastIndex(char[] characters, int offset) {
    int index = offset;
    switch (characters[offset]) {
      case '\'', '"', '$', '-', '/' -> index = SqlTokens.findTokenEnd(characters, offset);
      case '\\' -> {
        while (index + 1 < characters.length && characters[index + 1] != '\n') {
          index++;
        }
      }
      default -> {
        while (Parser.isIdentifierStartChar(characters[offset])
            && index + 1 < characters.length
            && Parser.isIdentifierContChar(characters[index + 1])) {
          index++;
        }
      }
    }
    return index;
  }
}
