#include "store/tile_state.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "store/byte_stream.h"

namespace ferry::testing {
namespace {

// One pixel's most is 2^90 from each of 511 rays of 65,536 samples.
constexpr int kSumBits = 115;

TEST(ByteStream, EverySumThatAPixelCanHaveComesBack) {
  std::vector<Sum> sums;
  for (int high = 0; high <= kSumBits; ++high) {
    for (int low = 0; low <= high; ++low) {
      const Sum ones = (Sum{1} << high) - (Sum{1} << low);
      sums.insert(sums.end(), {ones, -ones});
    }
  }
  Bytes stream;
  for (const Sum sum : sums) put_sum(stream, sum);
  ByteReader reader(stream);
  for (const Sum sum : sums) ASSERT_TRUE(get_sum(reader) == sum);
  EXPECT_TRUE(reader.empty());
}

TEST(ByteStream, ZeroBytesAtEitherEndOfASumCostNothing) {
  Bytes stream;
  put_sum(stream, 0);
  put_sum(stream, to_sum(1));
  EXPECT_EQ(stream.size(), 3);
}

TEST(ByteStream, RefusesASumThatIsCutShortOrTooBig) {
  for (const Bytes& stream : {Bytes{2, 1}, Bytes(20, 0x1f)}) {
    ByteReader reader(stream);
    EXPECT_THROW(get_sum(reader), BadInput);
  }
}

TEST(ByteStream, RefusesATotalThatCouldNotBeWritten) {
  constexpr Sum kHuge = Sum{1} << 119;
  for (const Sum sum : {kHuge, -kHuge}) {
    Bytes stream;
    put_sum(stream, sum);
    put_sum(stream, sum);
    ByteReader reader(stream);
    Sum total = 0;
    add_sum(reader, total);
    EXPECT_THROW(add_sum(reader, total), BadInput);
    EXPECT_TRUE(total == sum);
  }
}

TileSums some_sums() {
  TileSums sums({32, 64, 35, 66}, 4);
  float value = 1e-6f;
  for (Sum& sum : sums.sums()) sum = to_sum(value *= -3.7f);
  return sums;
}

TEST(TileState, NamesItselfAndAddsToWhatIsThere) {
  const TileStateName name{1, 2, 3};
  const Bytes state = encode_tile_state(name, some_sums());
  EXPECT_EQ(check_tile_state(state), name);
  TileSums twice = some_sums();
  add_tile_state(state, twice);
  const TileSums once = some_sums();
  EXPECT_TRUE(
      std::ranges::equal(twice.sums(), once.sums(), [](Sum a, Sum b) { return a == 2 * b; }));
}

TEST(TileState, FailsItsCheckIfDamagedOrCutAnywhere) {
  const Bytes state = encode_tile_state({1, 2, 3}, some_sums());
  for (size_t i = 0; i < state.size(); ++i) {
    Bytes damaged = state;
    damaged[i] ^= 4;
    EXPECT_FALSE(check_tile_state(damaged));
    EXPECT_FALSE(check_tile_state(ByteView(state).first(i)));
  }
}

TEST(TileState, IsRefusedByATileOfAnotherShape) {
  const Bytes state = encode_tile_state({1, 2, 3}, some_sums());
  for (const uint32_t channels : {3, 5}) {
    TileSums other({32, 64, 35, 66}, channels);
    EXPECT_THROW(add_tile_state(state, other), BadInput);
  }
}

TEST(TileStateFormat, AStateOfAnotherIsRefused) {
  TileSums sums({0, 0, 2, 2}, 4);
  std::ranges::fill(sums.sums(), -to_sum(3));
  Bytes state = encode_tile_state({1, 2, 3}, sums);

  TileSums read(sums.rect(), 4);
  add_tile_state(state, read);
  EXPECT_TRUE(std::ranges::equal(read.sums(), sums.sums()));

  ASSERT_EQ(state[sizeof(TileStateName) + 1]++, FilmLayout::kFormat);
  EXPECT_THROW(add_tile_state(state, read), BadInput);
}

}  // namespace
}  // namespace ferry::testing
