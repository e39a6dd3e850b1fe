package org.rowship.core.token;

/**
 * The token of one key, as one office's database shows it.
 *
 * @param holderId 0 if the row is not protected; the first holder if the key has no token yet
 * @param authorId the office that made the last change, or 0 if there is none
 * @param isLive whether the key has a row
 * @param isUsable whether this office is the holder and the token is not suspended
 */
public record Token(
    int holderId, long epoch, long version, int authorId, boolean isLive, boolean isUsable) {
  public boolean isProtected() {
    return holderId != 0;
  }
}
