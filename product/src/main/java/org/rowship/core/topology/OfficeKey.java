package org.rowship.core.topology;

/**
 * The key with which an office authenticates. Each enrolment gives it a new one.
 *
 * @param hash of the public key, which a renewal of the certificate keeps
 * @param generation the time of the enrolment in milliseconds, or more if an earlier key has that
 */
public record OfficeKey(int officeId, String hash, long generation) {
  /** Returns whether {@code other}, a key of the same office, is from a later enrolment. */
  public boolean isReplacedBy(OfficeKey other) {
    return other.generation > generation && !other.hash.equals(hash);
  }
}
