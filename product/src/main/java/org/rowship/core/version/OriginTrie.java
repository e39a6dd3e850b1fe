package org.rowship.core.version;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable Patricia trie from origins to non-empty counter sets. Each node has a 128-bit digest
 * of its content, and set operations skip subtrees with equal digests. So their time follows the
 * number of origins in which the operands differ, not the number of closed incarnations.
 */
@SuppressWarnings("ReferenceEquality") // An operation that changes nothing returns its operand.
final class OriginTrie {
  static final OriginTrie EMPTY = new OriginTrie(0, CounterSet.EMPTY, 0, 0);

  /** Interning smaller subtrees would take more memory than it saves. */
  private static final int MIN_INTERNED_ORIGIN_COUNT = 32;

  private static final Interner<OriginTrie> SUBTREES = Interners.newWeakInterner();

  /** The lowest origin. All others differ from it only in the low {@link #width} bits. */
  final long origin;

  final int originCount;
  final long counterCount;
  final long digestHigh;
  final long digestLow;

  /** 0 in a leaf. */
  private final int width;

  private final CounterSet counters;
  private final @Nullable OriginTrie left;
  private final @Nullable OriginTrie right;

  private OriginTrie(long origin, CounterSet counters, long digestHigh, long digestLow) {
    this.origin = origin;
    this.counters = counters;
    this.digestHigh = digestHigh;
    this.digestLow = digestLow;
    originCount = counters.isEmpty() ? 0 : 1;
    counterCount = counters.getCount();
    width = 0;
    left = null;
    right = null;
  }

  private OriginTrie(OriginTrie left, OriginTrie right) {
    this.left = left;
    this.right = right;
    origin = left.origin;
    counters = CounterSet.EMPTY;
    digestHigh = left.digestHigh + right.digestHigh;
    digestLow = left.digestLow + right.digestLow;
    originCount = left.originCount + right.originCount;
    counterCount = LongMath.saturatedAdd(left.counterCount, right.counterCount);
    width = getDifferingWidth(left.origin, right.origin);
  }

  static OriginTrie createLeaf(long origin, CounterSet counters) {
    if (counters.isEmpty()) {
      return EMPTY;
    }
    Hasher hasher = Hashing.murmur3_128().newHasher().putLong(origin);
    for (int index = 0; index < counters.getBoundCount(); index++) {
      hasher.putLong(counters.getBound(index));
    }
    ByteBuffer digest = ByteBuffer.wrap(hasher.hash().asBytes());
    return new OriginTrie(origin, counters, digest.getLong(), digest.getLong());
  }

  CounterSet getCounters(long key) {
    return findSubtree(key, 0).counters;
  }

  /** Returns the origins that differ from {@code key} only in the low {@code maxWidth} bits. */
  OriginTrie findSubtree(long key, int maxWidth) {
    OriginTrie node = this;
    while (node.width > maxWidth && node.left != null && node.right != null) {
      node = (key >>> (node.width - 1) & 1) == 0 ? node.left : node.right;
    }
    return getDifferingWidth(node.origin, key) <= maxWidth ? node : EMPTY;
  }

  boolean containsAll(OriginTrie other) {
    OriginTrie part = findSubtree(other.origin, other.width);
    if (other == EMPTY || part.equals(other)) {
      return true;
    } else if (other.left == null || other.right == null) {
      return part.counters.containsAll(other.counters);
    }
    return part.containsAll(other.left) && part.containsAll(other.right);
  }

  OriginTrie union(OriginTrie other) {
    if (other == EMPTY || equals(other)) {
      return this;
    } else if (this == EMPTY) {
      return other;
    } else if (other.width > width) {
      return other.union(this);
    } else if (getDifferingWidth(origin, other.origin) > width) {
      return Long.compareUnsigned(origin, other.origin) < 0
          ? new OriginTrie(this, other)
          : new OriginTrie(other, this);
    } else if (left == null || right == null) {
      return withCounters(counters.union(other.counters));
    }
    return withChildren(
        left.union(other.findSubtree(left.origin, width - 1)),
        right.union(other.findSubtree(right.origin, width - 1)));
  }

  OriginTrie subtract(OriginTrie other) {
    OriginTrie part = other.findSubtree(origin, width);
    if (part == EMPTY) {
      return this;
    } else if (equals(part)) {
      return EMPTY;
    } else if (left == null || right == null) {
      return withCounters(counters.subtract(part.counters));
    }
    return withChildren(left.subtract(part), right.subtract(part));
  }

  /** Returns an equal trie that shares its large subtrees with the others that were interned. */
  OriginTrie intern() {
    return originCount < MIN_INTERNED_ORIGIN_COUNT || left == null || right == null
        ? this
        : SUBTREES.intern(withChildren(left.intern(), right.intern()));
  }

  /** Returns the first subtree with at most {@code maxOriginCount} origins. */
  OriginTrie getFirstSubtree(int maxOriginCount) {
    return originCount <= maxOriginCount || left == null
        ? this
        : left.getFirstSubtree(maxOriginCount);
  }

  /** Passes the largest subtrees of at most {@code maxWidth} bits to {@code action}, in order. */
  void forEachSubtree(int maxWidth, Consumer<OriginTrie> action) {
    if (width > maxWidth && left != null && right != null) {
      left.forEachSubtree(maxWidth, action);
      right.forEachSubtree(maxWidth, action);
    } else if (this != EMPTY) {
      action.accept(this);
    }
  }

  void forEach(BiConsumer<Long, CounterSet> action) {
    forEachSubtree(0, leaf -> action.accept(leaf.origin, leaf.counters));
  }

  private OriginTrie withCounters(CounterSet newCounters) {
    return newCounters == counters ? this : createLeaf(origin, newCounters);
  }

  private OriginTrie withChildren(OriginTrie newLeft, OriginTrie newRight) {
    if (newLeft == left && newRight == right) {
      return this;
    } else if (newLeft == EMPTY || newRight == EMPTY) {
      return newLeft == EMPTY ? newRight : newLeft;
    }
    return new OriginTrie(newLeft, newRight);
  }

  private static int getDifferingWidth(long first, long second) {
    return Long.SIZE - Long.numberOfLeadingZeros(first ^ second);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof OriginTrie trie
        && digestHigh == trie.digestHigh
        && digestLow == trie.digestLow
        && originCount == trie.originCount
        && counterCount == trie.counterCount;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(digestLow);
  }
}
