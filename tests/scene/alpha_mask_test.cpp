#include "scene/alpha_mask.h"

#include <gtest/gtest.h>

#include "base/sampling/random.h"

namespace ferry::testing {
namespace {

TEST(AlphaMask, KeepsEveryTexelOfALargeImage) {
  constexpr uint32_t kWidth = 4099;
  constexpr uint32_t kHeight = 70;
  Random random(1);
  Bytes texels;
  for (uint32_t i = 0; i < kWidth * kHeight; ++i) {
    const auto soft = static_cast<uint8_t>(random.uniform() * 255);
    const uint8_t hard = soft < 128 ? 0 : 255;
    texels.push_back(std::array<uint8_t, 3>{soft, hard, 77}[i % kWidth / 100 % 3]);
  }
  const AlphaMask mask(AlphaMask::encode(kWidth, kHeight, texels), "a mask");
  for (uint32_t y = 0; y < kHeight; ++y) {
    for (uint32_t x = 0; x < kWidth; ++x) {
      const Vec2f middle{to_float((x + 0.5) / kWidth), to_float((y + 0.5) / kHeight)};
      ASSERT_EQ(mask.coverage(middle, Wrap::kClamp, Wrap::kClamp),
                static_cast<float>(texels[y * kWidth + x]) / 255);
    }
  }
}

struct OneBlob : BlobSource {
  Bytes read(const BlobId&) const override { return bytes; }
  void read_part(const BlobId&, uint64_t offset, std::span<uint8_t> into) const override {
    std::ranges::copy(ByteView(bytes).subspan(offset, into.size()), into.begin());
  }
  std::string name_of(const BlobId&) const override { return "a mask"; }

  Bytes bytes;
};

class PagedMask : public ::testing::Test {
 protected:
  static constexpr uint32_t kSide = 600;

  PagedMask() {
    Random random(2);
    for (uint8_t& texel : texels_) texel = static_cast<uint8_t>(random.below(256));
    source_.bytes = AlphaMask::encode(kSide, kSide, texels_);
    id_ = BlobId::of(source_.bytes);
  }

  AlphaMask open() { return {PagedBlob(source_, id_, source_.bytes.size(), cache_), "a mask"}; }
  void expect_every_texel(const AlphaMask& mask) const {
    for (uint32_t i = 0; i < texels_.size(); ++i) {
      const uint32_t row = i / kSide;
      const Vec2f middle{to_float((i % kSide + 0.5) / kSide), to_float((row + 0.5) / kSide)};
      ASSERT_EQ(mask.coverage(middle, Wrap::kClamp, Wrap::kClamp),
                static_cast<float>(texels_[i]) / 255);
    }
  }

  Bytes texels_ = Bytes(size_t{kSide} * kSide);
  OneBlob source_;
  BlobId id_;
  PageCache cache_{2 * kMaxPageBytes};
};

TEST_F(PagedMask, GivesEveryTexelThroughATinyCache) { expect_every_texel(open()); }

TEST_F(PagedMask, RefusesACopyThatIsDamagedBeforeOrAfterItIsOpened) {
  const AlphaMask mask = open();
  source_.bytes[200'000] ^= 1;
  EXPECT_THROW(expect_every_texel(mask), BadInput);
  EXPECT_THROW(open(), BadInput);
}

TEST(AlphaMask, TakesLittleMoreThanABitForEachTexelThatIsCutHard) {
  Bytes stripes(size_t{2048} * 2048);
  for (size_t i = 0; i < stripes.size(); i += 2) stripes[i] = 255;
  EXPECT_LT(AlphaMask::encode(2048, 2048, stripes).size(), stripes.size() / 6);
}

}  // namespace
}  // namespace ferry::testing
