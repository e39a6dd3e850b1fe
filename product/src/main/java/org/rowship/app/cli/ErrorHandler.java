package org.rowship.app.cli;

import com.google.common.base.Joiner;
import com.google.common.base.Throwables;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.postgresql.util.ServerErrorMessage;
import org.rowship.coordination.migration.BlockRefusedException;
import org.rowship.platform.database.SqlStates;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Prints a command's failure as one line. Checked exceptions, {@link IllegalArgumentException} and
 * {@link IllegalStateException} describe the input or the environment. Any other exception is a bug
 * and gets a stack trace, as all do when the variable ROWSHIP_DEBUG is set.
 */
final class ErrorHandler implements IExecutionExceptionHandler, IParameterExceptionHandler {
  /** A closed or broken connection, and a backend that a shutdown or a crash has ended. */
  private static final String LOST_CONNECTION_STATES = "08003|08006|57P01|57P02";

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine commandLine, ParseResult parseResult) {
    Throwable cause = unwrapCause(exception);
    commandLine.getErr().println("rowship: " + describeError(cause));
    if (cause instanceof BlockRefusedException refusal) {
      commandLine.getErr().printf("%s", refusal.getDdl()).flush();
    }
    if (isBug(cause) || System.getenv("ROWSHIP_DEBUG") != null) {
      exception.printStackTrace(commandLine.getErr());
    }
    return commandLine.getCommandSpec().exitCodeOnExecutionException();
  }

  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine commandLine = exception.getCommandLine();
    commandLine
        .getErr()
        .printf(
            "rowship: %s; see '%s --help'%n",
            exception.getMessage(), commandLine.getCommandSpec().qualifiedName());
    UnmatchedArgumentException.printSuggestions(exception, commandLine.getErr());
    return commandLine.getCommandSpec().exitCodeOnInvalidInput();
  }

  private static Throwable unwrapCause(Throwable error) {
    boolean isWrapper =
        error instanceof UncheckedIOException
            || error instanceof ExecutionException
            || error instanceof CompletionException;
    return isWrapper && error.getCause() != null ? unwrapCause(error.getCause()) : error;
  }

  private static boolean isBug(Throwable error) {
    return (error instanceof RuntimeException || error instanceof Error)
        && !(error instanceof IllegalArgumentException || error instanceof IllegalStateException);
  }

  static String describeError(Throwable error) {
    String message = error.getMessage();
    if (message == null) {
      return error.toString();
    } else if (error instanceof NoSuchFileException) {
      return message + ": no such file or directory";
    } else if (error instanceof AccessDeniedException) {
      return message + ": permission denied";
    } else if (error instanceof FileAlreadyExistsException) {
      return message + ": already exists";
    }
    for (Throwable cause : Throwables.getCausalChain(error)) {
      ServerErrorMessage server = SqlStates.getServerError(cause);
      if (server != null) {
        // The driver's message also has the PL/pgSQL stack and the statements.
        message =
            message.replace(
                String.valueOf(cause.getMessage()),
                Joiner.on("; ")
                    .skipNulls()
                    .join(server.getMessage(), server.getDetail(), server.getHint()));
      }
    }
    if (SqlStates.hasState(error, LOST_CONNECTION_STATES)) {
      message =
          "the connection to the database was lost (%s); once the database runs, check whether the command took effect, and otherwise repeat it"
              .formatted(message);
    }
    return message.strip().replaceAll("\\s*\\R\\s*", "; ");
  }
}
