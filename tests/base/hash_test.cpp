#include "base/hash.h"

#include <gtest/gtest.h>

#include "base/sampling/random.h"

namespace ferry {
namespace {

// These values are published with the algorithms. Were they to change, so would every blob's name
// and every image.
TEST(Hash, AgreesWithPublishedValues) {
  EXPECT_EQ(hash_of(0), 0xe220a8397b1dcdaf);
  EXPECT_EQ(hash_text(""), 0x2d06800538d394c2);
  EXPECT_EQ(BlobId::of({}).hex(), "e3b0c44298fc1c149afbf4c8996fb924");
}

TEST(Hash, DependsOnOrderAndCount) {
  EXPECT_NE(hash_of(1, 2), hash_of(2, 1));
  EXPECT_NE(hash_of(0), hash_of(0, 0));
  EXPECT_LT(unit_float(~uint64_t{0}), 1);
}

TEST(BlobId, IsTheSameHoweverTheBytesAreCut) {
  Random random(1);
  Bytes bytes(10'000);
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random.bits());
  BlobHasher hasher;
  for (ByteView rest = bytes; !rest.empty();) {
    const size_t piece = std::min<size_t>(random.below(700), rest.size());
    hasher.add(rest.first(piece));
    rest = rest.subspan(piece);
  }
  EXPECT_EQ(hasher.id(), BlobId::of(bytes));
  bytes[5000] ^= 1;
  EXPECT_NE(hasher.id(), BlobId::of(bytes));
}

TEST(BlobId, ParsesItsOwnTextAndNothingElse) {
  const BlobId id = {0xa, 0xfedcba9876543210};
  const std::string hex = id.hex();
  EXPECT_EQ(BlobId::parse(hex), id);
  for (const std::string& bad : {std::string(), hex.substr(1), hex + "0", hex.substr(1) + "g",
                                 std::string(hex).replace(0, 1, 1, '-')}) {
    EXPECT_FALSE(BlobId::parse(bad)) << bad;
  }
}

}  // namespace
}  // namespace ferry
