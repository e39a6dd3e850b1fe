package org.rowship.core.codec;

import static org.rowship.core.codec.ArithmeticCoder.PROBABILITY_SCALE;

/**
 * Codes numbers in about as many bits as their entropy, by learning their distribution in each
 * context. A context is a hash of whatever predicts the number. All state is in arrays of a fixed
 * size that contexts index, so a collision costs only bytes.
 *
 * <p>Each {@code code} method writes and returns its {@code value}. When reading, it ignores that
 * argument and returns what was written.
 */
public final class NumberModel {
  private static final int HASH_MULTIPLIER = 0x9E3779B1;

  /** A probability is the mean of at most this many of the last bits. */
  private static final int MAX_SAMPLE_COUNT = 255;

  private static final int MIN_PROBABILITY = 16;

  /** The lower bits of a number are assumed to be independent of each other. */
  private static final int MODELED_BIT_COUNT = 8;

  /** After this many equal numbers in a context, one bit states whether the next is equal too. */
  private static final int MIN_RUN_LENGTH = 6;

  /** A run that ends loses this much, so a nearly constant number keeps that bit. */
  private static final int RUN_PENALTY = 6;

  private static final int MAX_RUN_LENGTH = 24;

  private static final int RECENT_VALUE_COUNT = 4;
  private static final int PREDICTOR_COUNT = 4;

  /** The reciprocal of each sample count plus 1.5, as a fraction of 2^16. */
  private static final int[] LEARNING_RATES = new int[MAX_SAMPLE_COUNT + 1];

  static {
    for (int count = 0; count < LEARNING_RATES.length; count++) {
      LEARNING_RATES[count] = (2 << 16) / (2 * count + 3);
    }
  }

  /** The high 24 bits have the probability of a 1, minus a half, and the low 8 the sample count. */
  private final int[] probabilities;

  private final long[] recentValues;
  private final long[] lastValues;

  /** The moving average of the bit length of each predictor's error. */
  private final short[] predictorCosts;

  /** For each context, its usual number, and then the length of that number's run. */
  private final long[] runs;

  private final int stateIndexBits;
  private final long[] predictions = new long[PREDICTOR_COUNT];
  private ArithmeticCoder coder = ArithmeticCoder.createWriter(new Encoder(0));

  /** The arguments are the logarithms of the table sizes. They are part of the wire format. */
  public NumberModel(int probabilityIndexBits, int stateIndexBits) {
    this.stateIndexBits = stateIndexBits;
    probabilities = new int[1 << probabilityIndexBits];
    recentValues = new long[RECENT_VALUE_COUNT << stateIndexBits];
    runs = new long[2 << stateIndexBits];
    lastValues = new long[1 << stateIndexBits];
    predictorCosts = new short[PREDICTOR_COUNT << stateIndexBits];
  }

  /** Returns the context that is {@code context} together with {@code detail}. */
  public static int mix(int context, long detail) {
    long product = (Long.rotateLeft(context, 32) + detail + 1) * 0x9E3779B97F4A7C15L;
    return (int) (((product ^ (product >>> 32)) * 0xD6E8FEB86659FD93L) >>> 32);
  }

  /** Throws unless {@code value}, which {@code name} describes, is from 0 to {@code max}. */
  public static long checkRange(String name, long value, long max) {
    if (value < 0 || value > max) {
      throw new MalformedDataException(name + " is " + value + ", expected 0 to " + max);
    }
    return value;
  }

  public void setCoder(ArithmeticCoder coder) {
    this.coder = coder;
  }

  public boolean isWriting() {
    return coder.isWriting();
  }

  public boolean codeFlag(int context, boolean value) {
    return codeBit(context, value ? 1 : 0) == 1;
  }

  /** Codes the low {@code bitCount} bits of {@code value}, and learns how often each value is. */
  public long codeSymbol(int context, long value, int bitCount) {
    long symbol = bitCount == Long.SIZE ? value : value & ((1L << bitCount) - 1);
    int runContext = context + bitCount;
    int run = 2 * getStateIndex(runContext);
    if (continuesRun(runContext, run, symbol)) {
      // Another context can share the run.
      return bitCount == Long.SIZE ? runs[run] : runs[run] & ((1L << bitCount) - 1);
    }
    return recordValue(run, codeBits(context, symbol, bitCount));
  }

  /** Most fields are nearly constant, and would otherwise take 7 or more coded bits each. */
  private boolean continuesRun(int context, int run, long value) {
    if (runs[run + 1] < MIN_RUN_LENGTH || !codeFlag(~context, value == runs[run])) {
      return false;
    }
    runs[run + 1] = Math.min(MAX_RUN_LENGTH, runs[run + 1] + 1);
    return true;
  }

  private long recordValue(int run, long value) {
    if (runs[run] == value) {
      runs[run + 1] = Math.min(MAX_RUN_LENGTH, runs[run + 1] + 1);
    } else if (runs[run + 1] > RUN_PENALTY) {
      runs[run + 1] -= RUN_PENALTY;
    } else {
      runs[run] = value;
      runs[run + 1] = 1;
    }
    return value;
  }

  private long codeBits(int context, long value, int bitCount) {
    long result = 0;
    int byteContext = context;
    int prefix = 1;
    for (int shift = bitCount - 1; shift >= 0; shift--) {
      if (prefix >= (1 << Byte.SIZE)) {
        byteContext = mix(byteContext, prefix);
        prefix = 1;
      }
      int bit = codeBit(byteContext + prefix, (int) (value >>> shift) & 1);
      prefix = (prefix << 1) | bit;
      result = (result << 1) | bit;
    }
    return result;
  }

  /** Codes any 64 bits, as their bit length and then the bits after the first. */
  public long codeUnsigned(int context, long value) {
    return codeUnsigned(context, value, MODELED_BIT_COUNT);
  }

  /** Like {@link #codeUnsigned(int, long)}, and learns {@code modeledBitCount} of the bits. */
  public long codeUnsigned(int context, long value, int modeledBitCount) {
    int run = 2 * getStateIndex(context);
    return continuesRun(context, run, value)
        ? runs[run]
        : recordValue(run, codeLengthAndBits(context, value, modeledBitCount));
  }

  private long codeLengthAndBits(int context, long value, int modeledBitCount) {
    if (codeFlag(context, value == 0)) {
      return 0;
    }
    int bitCount = (int) codeBits(context, getBitLength(value) - 1, 6);
    int lowBitCount = Math.max(0, bitCount - modeledBitCount);
    int highBitCount = bitCount - lowBitCount;
    long result =
        (1L << highBitCount)
            | codeBits(mix(context, bitCount), value >>> lowBitCount, highBitCount);
    for (int shift = lowBitCount - 1; shift >= 0; shift--) {
      result = (result << 1) | codeBit(context - 1 - shift, (int) (value >>> shift) & 1);
    }
    return result;
  }

  public long codeSigned(int context, long value) {
    long zigzag = codeUnsigned(context, toZigzag(value));
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Codes a value that usually equals one of the last few in {@code context}. */
  public long codeRecent(int context, long value) {
    int start = getStateIndex(context) * RECENT_VALUE_COUNT;
    int rank = 0;
    while (rank < RECENT_VALUE_COUNT
        && !codeFlag(context + rank, recentValues[start + rank] == value)) {
      rank++;
    }
    long result =
        rank < RECENT_VALUE_COUNT
            ? recentValues[start + rank]
            : codeUnsigned(mix(context, rank), value, Long.SIZE);
    for (int index = Math.min(rank, RECENT_VALUE_COUNT - 1); index > 0; index--) {
      recentValues[start + index] = recentValues[start + index - 1];
    }
    recentValues[start] = result;
    return result;
  }

  /**
   * Codes the difference from whichever has lately been closest in {@code context}: zero, one of
   * two hints, or the last value in {@code series}, which is a context too.
   */
  public long codePredicted(int context, int series, long value, long firstHint, long secondHint) {
    int lastIndex = getStateIndex(series);
    int start = getStateIndex(context) * PREDICTOR_COUNT;
    predictions[0] = 0;
    predictions[1] = lastValues[lastIndex];
    predictions[2] = firstHint;
    predictions[3] = secondHint;
    int best = 0;
    for (int index = 1; index < PREDICTOR_COUNT; index++) {
      best = predictorCosts[start + index] < predictorCosts[start + best] ? index : best;
    }
    long result = predictions[best] + codeSigned(mix(context, best), value - predictions[best]);
    for (int index = 0; index < PREDICTOR_COUNT; index++) {
      int cost = getBitLength(toZigzag(result - predictions[index])) << 8;
      predictorCosts[start + index] += (short) ((cost - predictorCosts[start + index]) >> 5);
    }
    lastValues[lastIndex] = result;
    return result;
  }

  private int codeBit(int context, int bit) {
    // The bits of one symbol have adjacent contexts, and so share cache lines.
    int index = context & (probabilities.length - 1);
    int state = probabilities[index];
    int probability = (state >> 16) + PROBABILITY_SCALE / 2;
    int result =
        coder.codeBit(
            bit,
            Math.max(MIN_PROBABILITY, Math.min(PROBABILITY_SCALE - MIN_PROBABILITY, probability)));
    int count = state & MAX_SAMPLE_COUNT;
    long error = (Integer.MIN_VALUE ^ -result) - (long) state;
    int learned = state + (int) ((error * LEARNING_RATES[count]) >> 16);
    probabilities[index] = (learned & ~MAX_SAMPLE_COUNT) | Math.min(MAX_SAMPLE_COUNT, count + 1);
    return result;
  }

  private int getStateIndex(int context) {
    return (context * HASH_MULTIPLIER) >>> (Integer.SIZE - stateIndexBits);
  }

  private static long toZigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  private static int getBitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
