// XXH3_64bits_withSeed() of a page, put together from xxHash's own parts so that it can stop at the
// sum of each KiB. It is compiled as page_hash_kernel.cpp is.
#include <stddef.h>
#include <stdint.h>
#include <xxhash.h>

namespace {

constexpr size_t kQuarters = 4;
constexpr size_t kStripesInQuarter = 1024 / XXH_STRIPE_LEN;
constexpr size_t kLastKeyOffset = XXH_SECRET_DEFAULT_SIZE - XXH_STRIPE_LEN;

struct alignas(64) Sum {
  xxh_u64 lanes[XXH_ACC_NB];
};

Sum sum_up(const char* page, size_t quarter, const xxh_u8* secret) {
  const char* stripe = page + quarter * kStripesInQuarter * XXH_STRIPE_LEN;
  Sum sum{};
#pragma GCC unroll 16
  for (size_t index = 0; index + 1 < kStripesInQuarter; ++index, stripe += XXH_STRIPE_LEN) {
    XXH3_accumulate_512(sum.lanes, stripe, secret + index * XXH_SECRET_CONSUME_RATE);
  }
  // The very last stripe has a key of its own.
  const size_t key = quarter + 1 < kQuarters ? (kStripesInQuarter - 1) * XXH_SECRET_CONSUME_RATE
                                             : kLastKeyOffset - XXH_SECRET_LASTACC_START;
  XXH3_accumulate_512(sum.lanes, stripe, secret + key);
  return sum;
}

}  // namespace

extern "C" uint64_t TICKREC_KERNEL(const char* bytes, size_t page, uint8_t quarters, void* kept) {
  alignas(64) xxh_u8 secret[XXH_SECRET_DEFAULT_SIZE];
  XXH3_initCustomSecret(secret, page);
  Sum* const sums = static_cast<Sum*>(kept);
  for (unsigned left = quarters; left != 0; left &= left - 1) {
    sums[__builtin_ctz(left)] = sum_up(bytes, __builtin_ctz(left), secret);
  }
  Sum total{XXH3_INIT_ACC};
  for (size_t quarter = 0; quarter < kQuarters; ++quarter) {
    if (quarter > 0) XXH3_scrambleAcc(total.lanes, secret + kLastKeyOffset);
    for (size_t lane = 0; lane < XXH_ACC_NB; ++lane) total.lanes[lane] += sums[quarter].lanes[lane];
  }
  return XXH3_mergeAccs(total.lanes, secret + XXH_SECRET_MERGEACCS_START, 4096 * XXH_PRIME64_1);
}
