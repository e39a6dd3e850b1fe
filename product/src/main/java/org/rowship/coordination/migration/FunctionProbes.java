package org.rowship.coordination.migration;

import java.util.ArrayList;
import java.util.List;

/**
 * Turns each expression and query in the body of an SQL or PL/pgSQL function into PL/pgSQL that
 * resolves its names without reading rows. A construct that it misreads gives a probe that fails.
 */
final class FunctionProbes {
  private final List<Probe> probes = new ArrayList<>();
  private boolean isInDeclarations;

  /** What later probes need of a probe. */
  enum Kind {
    /** It opens a block, which must end after them. */
    DECLARATION,
    /** It gives a record variable its fields. */
    ASSIGNMENT,
    INDEPENDENT
  }

  record Probe(Kind kind, String code) {}

  private FunctionProbes() {}

  static List<Probe> listProbes(SqlTokens body) {
    FunctionProbes parser = new FunctionProbes();
    for (SqlTokens statement : body.splitStatements()) {
      for (SqlTokens rest = statement; rest.size() > 0; ) {
        rest = rest.skip(parser.addProbe(rest));
      }
    }
    return parser.probes;
  }

  /** Returns the number of tokens that it has consumed at the start of {@code code}. */
  private int addProbe(SqlTokens code) {
    if (code.matches(0, "<", "<")) {
      return code.findUnnested(0, ">") + 2;
    } else if (code.matches(0, "#")) {
      return 3;
    } else if (code.matches(0, "declare|begin|atomic|else|loop|exception|exit|continue|then")) {
      isInDeclarations = code.matches(0, "declare");
      return 1;
    } else if (isInDeclarations) {
      addDeclaration(code.getText());
    } else if (code.matches(0, "if|elsif|elseif|case|when|while")) {
      int end = code.findUnnested(1, "then|when|loop");
      addQuery("SELECT " + code.slice(1, end).getText(), "");
      return end;
    } else if (code.matches(0, "for") && code.matches(2, "in")) {
      int end = code.findUnnested(3, "loop");
      addLoop(code.slice(1, 2).getText(), code.slice(3, end));
      return end;
    } else if (code.matches(0, "return", "query")) {
      return 2;
    } else if (code.matches(0, "return|perform|assert")) {
      addQuery("SELECT " + code.skip(1).getText(), "");
    } else if (code.matches(0, "select|with|execute")) {
      addStatement(code);
    } else if (code.findUnnested(0, "=") < code.size()) {
      addQuery("SELECT " + code.skip(code.findUnnested(0, "=") + 1).getText(), "");
    }
    return code.size();
  }

  private void addLoop(String variable, SqlTokens source) {
    if (source.matches(0, "select|with|table|(")) {
      addQuery(source.getText(), variable);
    } else if (source.matches(0, "execute")) {
      addStatement(source);
    } else {
      addDeclaration(variable + " integer");
    }
  }

  private void addStatement(SqlTokens code) {
    int intoIndex = code.findUnnested(0, "into");
    int targetIndex = intoIndex + (code.matches(intoIndex + 1, "strict") ? 2 : 1);
    int end = targetIndex + 1;
    while (code.matches(end, ",|.")) {
      end += 2;
    }
    String rest = code.slice(1, intoIndex).getText() + " " + code.skip(end).getText();
    if (code.matches(0, "execute")) {
      probes.add(new Probe(Kind.INDEPENDENT, "EXECUTE 'EXPLAIN ' || " + rest + ";"));
    } else {
      addQuery(code.getValue(0) + " " + rest, code.slice(targetIndex, end).getText());
    }
  }

  private void addDeclaration(String declaration) {
    probes.add(new Probe(Kind.DECLARATION, "DECLARE " + declaration + "; BEGIN "));
  }

  private void addQuery(String query, String targets) {
    String source = " FROM (" + query + ") probe LIMIT 0;";
    probes.add(
        targets.isEmpty()
            ? new Probe(Kind.INDEPENDENT, "PERFORM" + source)
            : new Probe(Kind.ASSIGNMENT, "SELECT * INTO " + targets + source));
  }
}
