package org.rowship.cluster.bench;

/** A record whose components are its JSON form. */
public interface BenchmarkResult {
  String formatText();
}
